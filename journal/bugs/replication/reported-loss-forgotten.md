# A reported loss was forgotten at a restart

**Found** by an independent test of the witnesses on real processes.

**Symptom.** A group was fenced on a commit from the witnesses' files. It restarted while those witnesses were down, and served its
rolled-back state. If only one member restarted, `cluster accept-loss` skipped it and exited with 0. That member fenced the healthy
group when a witness returned.

**Cause.** The saved commit was neither in `replica.initialized` nor in a member's answers.

**Fix.** It is in both, as a field of its own, so a later term still supersedes it. A restart gap that ends with an accepted loss
[is ignored](gap-before-accepted-loss.md).

**Cost.** One field in the answers of a fenced member, and one more write of the marker during a start.

**Tests.** `TestSavedCommitIsKeptAcrossARestartWithoutWitnesses`, `TestSavedCommitOfOneMemberFencesItsPeersUntilTheAcceptance`,
`TestGapThatEndsWithAnAcceptedLossStopsNoMember`.
