# bugs/recovery

- [`--already-paid` passed a suspension, and an approval dropped it](already-paid-and-the-guards.md)
- [`--already-paid` succeeded and left the withdrawal pending](already-paid-stays-pending.md)
- [`--already-paid` through a gateway of 0.5.0 ordered a second payout](already-paid-through-old-gateway.md)
- [A cycle with a lost leg never ended, and every backup failed](backup-after-ledger-loss.md)
- [A group continued from a backup, and logged no loss](backup-copy-counted-as-complete.md)
- [A backup during a close restored to statements with paid debts as unpaid](backup-during-close.md)
- [A backup held submissions that had no outcome](backup-holds-undecided-cycles.md)
- [A backup ended an operator's leased pause](backup-lifts-pause.md)
- [A backup failed on a shard that was not upgraded yet](backup-of-earlier-version.md)
- [A backup paused cycles for its whole transfer](backup-pause-slow-link.md)
- [Three caches outlived what they described](caches-after-a-loss.md)
- [A completed cycle stayed `PARTIAL`](completed-cycle-stays-partial.md)
- [A completion copied a control from a ledger that had lost more](control-from-an-earlier-copy.md)
- [A cut-off during a backup's pause paid nothing](cut-off-during-backup.md)
- [An export passed with a damaged day](damaged-export.md)
- [A repeated write closed a debt before its repeated raise](debt-closes-before-its-raise.md) (known issue)
- [A group that continues empty during an upgrade ends the way back](empty-group-during-an-upgrade.md) (known issue)
- [A healthy group reported a loss during a start](false-loss-report.md)
- [A member of a rolled-back group reported no loss](fenced-without-loss-report.md) (known issue)
- [The first loss report undid a later change of members](first-report-adds-removed-member.md)
- [The transfer that funds a paid withdrawal consumed its ID](funding-transfer-consumes-its-id.md)
- [The loss report trusted a wiped group, and omitted the controls of format 1](loss-report-gaps.md)
- [A restore undid local settings silently](loss-report-local-settings.md)
- [A loss report omitted the writes of a ledger that was slow to read](loss-report-slow-link.md)
- [A loss report trusted a group that was rolled back to a point after the backup](loss-report-trusts-rollback.md)
- [A loss report trusted a shard that had begun again](loss-report-trusts-wiped-shard.md)
- [A loss report lacked the lost ledger's settled legs](lost-ledger-legs.md)
- [After a restore, a backed ledger guessed which request a lost payout was](lost-payout-was-guessed.md)
- [Confirmed actions on tokens and members were lost](lost-token-actions.md)
- [A cycle stayed split if the member between two lost legs had no mandate](member-without-mandate-between-lost-legs.md)
- [No day closed again after an accepted loss](no-close-after-a-loss.md)
- [`accept-loss` failed although its group had continued](partial-acceptance.md) (known issue)
- [A copy with only some of a cycle's locks left that cycle split](partly-locked-copy.md)
- [Reapplied writes and the payments of a close named the wrong actor](reapply-actors.md)
- [No binary reapplied the loss report after an undone upgrade](reapply-after-undone-upgrade.md)
- [The documented restore paid a cancelled debt](reapply-cancelled-debt.md)
- [`cluster reapply` used a changed `legs.csv`](reapply-changed-legs-file.md)
- [A suspension for all ledgers was not repeated on the lost ledger](reapply-controls-on-lost-ledger.md)
- [A restore dropped the request IDs of member calls](reapply-drops-member-request-ids.md)
- [`reapply` rejected an operator's cancellation that 0.1.0 had logged](reapply-format1-operator.md)
- [A hold deadlocked with the withdrawal that it protected](reapply-funds-hold-deadlock.md)
- [After a restore, cycles spent the funds of a confirmed withdrawal](reapply-funds-spent-first.md)
- [A ledger that was added again inherited other controls](reapply-inherited-controls.md)
- [`cluster reapply` rejected the debts of a member that was suspended later](reapply-later-suspension.md)
- [`cluster reapply` repeated changes of members, and its dry run missed their rejections](reapply-members.md)
- [After a restore, a ledger without a repeated cut-off stopped every close](reapply-missing-cut-offs.md)
- [A retry after `cluster reapply` conflicted, or wrote off a settled part](reapply-retries.md)
- [A second report holds a debt for a debit that has been applied](reapply-second-report-hold.md)
- [After a second restore, cycles spent a withdrawal's funds again](reapply-second-restore-funds.md)
- [A debt that a reapplied payment settled stayed held](reapply-settled-debt-held.md)
- [`cluster reapply` timed out on a slow ledger](reapply-slow-ledger.md)
- [A rebuild without a loss advised `accept-loss`](rebuild-reports-lost-data.md)
- [One rejected raise blocked a remainder permanently](rejected-raise-blocks-remainder.md)
- [A day that was closed again had a negative balance](repeated-close-is-negative.md)
- [A repeated cancellation overtook the writes that it had followed](repetition-overtakes-a-waiting-write.md) (known issue)
- [A restart during a rebuild left a whole copy unproven](restart-during-rebuild.md) (known issue)
- [A restore on a slow clock can accept an undone cursor](restore-clock.md) (known issue)
- [A restored ledger with a waiting leg could neither be funded nor resumed](restore-while-a-leg-waits.md)
- [A close in a backup waited for every ledger to be resumed](restored-close-waits-for-paused-ledger.md)
- [A restored debt's ID took posts of two amounts](restored-debt-takes-two-posts.md)
- [The runbook ended with a member that had paid without being paid](runbook-left-cycles-split.md)
- [A restored cluster got no loss report for its own backup](second-loss-report.md)
- [A second loss report lifted a suspension on an added ledger](second-report-lifts-suspension.md)
- [Stored settings fell behind after a loss or an interrupted addition](settings-after-a-loss.md)
- [A ledger's accepted loss split a cycle between two intact ledgers](split-after-ledger-loss.md)
- [`complete-legs --submission` paid debts twice](submission-after-inference.md)
- [Writes with a debt's ID missed a part of it after an accepted loss](writes-to-a-remainder.md)
