# The term IDs of a witness that answered in time were not compared

**Found by** an independent test of the [term IDs](returned-disk-after-compaction.md), on real processes.

**Symptom.** After a rollback of every node, the cluster confirmed a new member. A shard then got back all of its disks from before the
rollback, with a later term, and started after the gateways. It served without that member and without a loss report.

**Cause.** The reports in a survey were merged without their term IDs, and a log with a later term supersedes a saved commit.

**Fix.** The survey passes on the IDs, and the member compares them as it does those of a late witness. It does so only once its fence
lifts: a fenced member may have a returned disk, and its stored report would stop the peers that have the commit.

**Cost.** The members elect a leader and exit before they report this loss. A restored group ignores the IDs once, like the other evidence.

**Tests.** `TestTermsOfAWitnessInTheSurveyAreCompared`, `TestWitnessedTermDoesNotStopAFencedMemberWithAReturnedDisk`,
`TestMergedReportHasTheLastTimeOfEachWitnessedTerm`.
