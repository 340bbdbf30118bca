# bugs/close

- [After a restore, a ledger that was added after a close blocked every close](added-ledger-after-close.md)
- [A camt.053 reference named several entries](camt-reference-reused.md)
- [A confirmed close or schedule was missing from the operators' actions](close-action-lost.md)
- [A close between two captures of a backup gave wrong statements](close-between-captures.md)
- [A close never ended on a slow link](close-on-slow-link.md)
- [A close read every open debt in one answer](close-open-state.md)
- [A close that had begun was reported as rejected](close-reported-as-rejected.md)
- [A paying close stalled its ledger](close-stalls-ledger.md)
- [A close waits for a dead ledger without a limit](close-waits-for-ledger.md) (known issue)
- [A cut-off in the middle of a log entry misplaced the writes after it](cut-off-in-entry.md)
- [A day's phase decreased while a ledger was added](day-phase-decreases.md)
- [A gateway reported a closed day as `CUT_OFF`](day-with-unknown-ledger.md)
- [A query of the debts due in a period skips batches that expire during the read](due-period-skips-expired.md)
- [A statement from an export omitted the period's last days](export-period-gap.md)
- [The first closed day had only part of a cycle](first-day-partial-cycle.md)
- [A close's first journal read failed if the horizon advanced](first-day-read-expires.md)
- [A first day that closed just after the cluster's start was retained](first-day-retained.md)
- [A day with a large archive index never closed](large-archive-index.md)
- [A scheduled cut-off was 5 s late without a shard](late-scheduled-cut-off.md)
- [A ledger that failed during the cut-off stopped the other ledgers' cycles](ledger-fails-at-cut-off.md)
- [Finished cycles expired while their day was open](open-day-cycles-expire.md)
- [A close left due debts unpaid although their debtor had the funds](pay-due-concurrent-gateways.md)
- [The close of a past date paid debts of later dates](pay-due-early.md)
- [The close paid a debtor's newer debt before its older one](pay-due-order.md)
- [`--pay-due` did not merge the funds on parallel paths](pay-due-parallel-paths.md)
- [The limits of `--pay-due` left funded debts unpaid](pay-due-pass-limit.md)
- [`--pay-due` paid a newer debt before an older one that had been released](pay-due-released-debt.md)
- [A debtor could make the close skip its debt](pay-due-request-id.md)
- [`--pay-due` spent its limit of payments on split funds](pay-due-split-funds.md)
- [A statement omitted the first second of retained history](retained-second-without-index.md)
- [A schedule in a zone of one host never closed](schedule-host-zone.md)
- [A large statement never crossed a slow link](slow-statement-read.md)
- [A statement without a start failed while history expired](statement-at-horizon.md)
- [A statement at the horizon had entries without their reference](statement-missing-reference.md)
- [A final statement showed a held debt as not held](unpaid-hold-lost.md)
