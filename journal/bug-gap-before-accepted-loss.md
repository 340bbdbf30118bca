# One disk from before an accepted loss fenced a healthy group

**Found** by an independent test of the witnesses on real processes.

**Symptom.** A late witness stopped a group, the loss was accepted, and two members restarted. The third got back its disk from before the
witness's return. It caught up, and then all three exited and stayed fenced.

**Cause.** Its marker held the unchecked restart gap, in which a witness still knew the accepted commit. An acceptance ended with the
process, so the peers followed its report. A disk whose marker already held that report had the same effect.

**Fix.** The term of an acceptance counts the seconds since 1970, so the log shows it. A member ignores a gap that ends with such a term or
precedes it, and the report of a peer whose log precedes it.

**Cost.** A gap stores the term of its end. For a few seconds after an acceptance, plus a ledger's negative skew,
elections can outrun the clock and look like another
acceptance; a late witness's evidence of a second loss within those seconds is then ignored. A disk whose marker holds the report stays
fenced itself until `cluster accept-loss` is repeated.

**Tests.** `TestGapBeforeAnAcceptedLossStopsNoMember`, `TestLostCommitMarkerBeforeAnAcceptedLossStopsNoPeer`.
