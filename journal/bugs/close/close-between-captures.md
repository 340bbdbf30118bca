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

A restore also repairs a late shard. It reads the days from the header of each ledger's snapshot, and lowers the date in a shard's snapshot
to the day after the last one that all of its ledgers have cut off. The gateways raise it again after a repeated cut-off.

Not built: a ledger cannot refuse the dates after a day that it does not know, because an added ledger knows none of the earlier days. A shard
that forgot its date at every restore would have its cycles refused until a gateway has read every ledger.

## Cost

Two more rounds of queries in the pause, and another capture after such a change, within `--max-pause`. A restore writes the shards
after the ledgers, and loads each shard's state.

## Tests

`TestBackupCapturesAgainAfterCutOffOrRemoval`, `TestDayThatOneSnapshotHasFencedWaitsForOtherCutOffs`,
`TestRestoreDatesNoCycleAfterACutOffThatALedgerLacks`.
