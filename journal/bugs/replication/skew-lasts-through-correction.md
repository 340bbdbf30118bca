# Two ledgers kept their skew throughout a correction, and the status passed

**Found** as a lead of an independent test of the replicated core.

**Symptom.** One ledger's machines got a correction of an hour 70 s before the others. The skew of 7 s was unchanged 80 s later, and would have lasted ten hours.
`cluster status` exited with 0 at any skew.

**Cause.** Every group follows a step at one rate, and none compared its time with another's after its start.

**Fix.** The group that leads in a correction [suspends its slew](../../decisions/group-clock.md#groups-that-have-come-apart). That skew fell to 1.8 s in 60 s.
`cluster status` fails while the offsets that the first shard has logged refuse cycles, and names the two ledgers.

**Cost.** While its clock slews, a replica calls each replica of the other groups every 10 s; that load was not measured. The leading group reaches its wall clocks only with the last one.
`cluster status` makes one more query.

**Tests.** `TestGroupsConvergeBeforeACorrectionEnds`, `TestGroupWithUncorrectedClocksSuspendsNoSlew` and `TestStatusFailsWhileClockSkewRefusesCycles`.
