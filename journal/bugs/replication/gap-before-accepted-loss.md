# One disk from before an accepted loss fenced a healthy group

**Found** by an independent test of the witnesses on real processes.

**Symptom.** A late witness stopped a group, the loss was accepted, and two members restarted. The third got back its disk from before the
witness's return. It caught up, and then all three exited and stayed fenced.

**Cause.** Its marker held the unchecked restart gap, in which a witness still knew the accepted commit. An acceptance ended with the
process, so the peers followed its report. A disk whose marker already held that report had the same effect.

**Fix.** The term of an acceptance counts the seconds since 1970, so the log shows it. A member ignores a gap that ends with such a term or
precedes it, and the report of a peer whose log precedes it.

**Failed attempt.** Soon after an acceptance, elections can outrun the clock, so only an increase of 10 terms or more counted. Ten such elections
then hid a late witness's evidence, and a disk whose marker held the report stayed fenced. [Loss epochs](loss-guessed-from-terms.md) have
replaced that rule.

**Tests.** `TestGapBeforeAnAcceptedLossStopsNoMember`, `TestLostCommitMarkerBeforeAnAcceptedLossStopsNoPeer`,
`TestLateWitnessStopsAGroupSoonAfterAnAcceptedLoss`.
