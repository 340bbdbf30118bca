# A close between two captures of a backup gave wrong statements

## Found

An independent test of faults during a backup. One group's leader crashed, so it was captured seconds after the others, and a day closed
in between. With a late ledger, the restored cluster closed that day by itself on the others, without their lost writes. With a late shard,
cycles were dated after a day that no ledger knew, and an account closed at -1.00. A member that withdrew and was removed in between
was restored with its funds, and as no member.

## Cause

The pause of a backup stops only cycles. A cut-off and a removal also order changes across groups.

## Fix

The backup reads each ledger's last cut-off and the registry's removal sequence before and after the captures, and captures again if one
has changed. For an older backup, a day that one ledger has fenced and another lacks now waits for its repeated cut-off.

A backup of release 0.3.0 whose shard was captured after such a close is not repaired: a shard's date never moves back. Unless `cluster reapply`
repeats that close, run it before resuming the ledgers (`TestKnownIssueOldBackupWithLateShardClosesNoAccountNegative`). A ledger cannot refuse the
dates after a day that it does not know, because an added ledger knows none of the earlier days.

## Cost

Two more rounds of queries in the pause, and another capture after such a change, within `--max-pause`.

## Tests

`TestBackupCapturesAgainAfterCutOffOrRemoval`, `TestDayThatOneSnapshotHasFencedWaitsForOtherCutOffs`.
