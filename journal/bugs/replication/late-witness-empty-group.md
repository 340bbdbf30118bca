# A group that restarted from genesis ignored late witnesses

**Found** by an independent test of the witnesses on real processes.

**Symptom.** Every member returned to an image from before its first start, with `permits/genesis`, and started before the witnesses.
The ledger served an empty state, although the witnesses then came up with its commits.

**Cause.** A log without an earlier entry had no restart gap, so no silent witness was asked again.

**Fix.** Such a gap begins at time 0. A watermark counts for it only if it was logged 5 s before the member's start, so that the
duration of a query cannot turn the first watermark of a new group into evidence.

**Cost.** A new group also asks each silent witness once a second, until it answers.

**Test.** `TestLateWitnessStopsAGroupThatHasRestartedFromGenesis`.
