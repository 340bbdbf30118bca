# bugs/close

- [After a restore, a ledger that was added after a close blocked every close](added-ledger-after-close.md)
- [A camt.053 file's IDs followed its cut-offs and its gateway's release](camt-ids-follow-cut-off.md)
- [Different camt.053 files had one `MsgId`](camt-message-id.md)
- [A move or a trade made the camt.053 file invalid](camt-move-or-trade.md)
- [A camt.053 reference named several entries](camt-reference-reused.md)
- [A confirmed close or schedule was missing from the operators' actions](close-action-lost.md)
- [A close between two captures of a backup gave wrong statements](close-between-captures.md)
- [`day close` waited without end for a ledger of another currency](close-command-waits-for-a-trade.md)
- [A close needed a restart after a full disk](close-needs-restart.md)
- [A close never ended on a slow link](close-on-slow-link.md)
- [A close read every open debt in one answer](close-open-state.md)
- [A close that had begun was reported as rejected](close-reported-as-rejected.md)
- [A paying close stalled its ledger](close-stalls-ledger.md)
- [A close waits for a dead ledger without a limit](close-waits-for-ledger.md) (known issue)
- [A cut-off in the middle of a log entry misplaced the writes after it](cut-off-in-entry.md)
- [A paying close cut a ledger off without paying](cut-off-without-payments.md)
- [A day's phase decreased while a ledger was added](day-phase-decreases.md)
- [A closed day was read one block for each round trip](day-read-one-block-at-a-time.md)
- [A gateway reported a closed day as `CUT_OFF`](day-with-unknown-ledger.md)
- [A debtor moved a disputed debt out of a close](disputed-debt-leaves-close.md)
- [A query of the debts due in a period skips batches that expire during the read](due-period-skips-expired.md)
- [A statement from an export omitted the period's last days](export-period-gap.md)
- [The first closed day had one leg of a trade](first-day-half-trade.md)
- [The first closed day had only part of a cycle](first-day-partial-cycle.md)
- [A close's first journal read failed if the horizon advanced](first-day-read-expires.md)
- [A first day that closed just after the cluster's start was retained](first-day-retained.md)
- [A paying close reported funded debts as unpaid](funded-debts-in-flight.md)
- [A day with a large archive index never closed](large-archive-index.md)
- [A late payment hid a missed deadline](late-payment-hides-deadline.md)
- [A scheduled cut-off was 5 s late without a shard](late-scheduled-cut-off.md)
- [A ledger that failed during the cut-off stopped the other ledgers' cycles](ledger-fails-at-cut-off.md)
- [A close at 24:00 paid the next date's urgent debt first](midnight-close-pays-next-date.md)
- [Finished cycles expired while their day was open](open-day-cycles-expire.md)
- [An outage of ledger 1 stopped the schedule](outage-stops-schedule.md) (known issue)
- [A close left due debts unpaid although their debtor had the funds](pay-due-concurrent-gateways.md)
- [The close of a past date paid debts of later dates](pay-due-early.md)
- [The close paid a debtor's newer debt before its older one](pay-due-order.md)
- [`--pay-due` did not merge the funds on parallel paths](pay-due-parallel-paths.md)
- [The limits of `--pay-due` left funded debts unpaid](pay-due-pass-limit.md)
- [`--pay-due` paid a newer debt before an older one that had been released](pay-due-released-debt.md)
- [A debtor could make the close skip its debt](pay-due-request-id.md)
- [`--pay-due` spent its limit of payments on split funds](pay-due-split-funds.md)
- [A statement omitted the first second of retained history](retained-second-without-index.md)
- [A paying close stalled writes near the limit](rounds-stall-writes.md) (known issue)
- [A schedule in a zone of one host never closed](schedule-host-zone.md)
- [A day's `set_off_amount` included the intraday set-offs](set-off-total.md)
- [A large statement never crossed a slow link](slow-statement-read.md)
- [A statement without a start failed while history expired](statement-at-horizon.md)
- [A statement at the horizon had entries without their reference](statement-missing-reference.md)
- [A confirmed change of the time zone missed ledgers](time-zone-misses-ledgers.md)
- [A final statement showed a held debt as not held](unpaid-hold-lost.md)
- [A routine debt took an urgent debt's funds](urgent-debt-order.md) (known issue)
- [A leg that waited on one ledger stopped every ledger's close](waiting-leg-stops-closes.md)
