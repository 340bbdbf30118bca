# An added shard refused its first cycles

**Found by** repeated runs of the growth tests, after `TestGrowthUnderLoadThenRestore` had failed on a loaded machine.
Release 0.3.0 has the same order of steps.

**Symptom.** During `cluster add shard`, a few cycles were REFUSED with `LEDGER_UNAVAILABLE`, although every ledger ran.

**Cause.** A ledger refuses the connections of a node that is not in its cluster file. A shard that starts more than 0.5 s
before the ledgers load the new file takes that for a loss of quorum, and logs them as unavailable. It reconnects up to 0.3 s
after they have loaded it. The addition waited only for the files, so a quick restart of the gateways sent cycles to the shard
before that. With the reload delayed to 3 s, 1 of 108 additions refused cycles.

**Fix.** The addition waits until the shard has reported every ledger as available for 4 s and the longest commit delay. One reading would not do:
a ledger that the shard has not yet measured reads as available. The first fix waited one second, and an independent test of the operator's
tools showed that a ledger whose leader alone is cut off takes longer to be reported.

**Cost.** `cluster add shard` takes that much longer. No format or protocol changes.

**Tests.** `TestAddedShardGetsNoCycleUntilItReachesTheLedgers` and `TestAddedShardGetsNoCycleWhileALedgerIsSilent`.

**Another cause of the same refusal** is intended: a ledger that answers nothing for 3 s is unavailable. Four of the test's clusters
on one core bring that about, also with 0.3.0. The first failure left no logs, so its cause is unknown.
