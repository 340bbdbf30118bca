# One machine's slow clock set every group's time at a start

**Found** by an independent test of the replicated core.

**Symptom.** After a power cut of 50 minutes, one of three machines booted 30 minutes behind, and every ledger started 1,799 s behind. After a plain
restart with one clock 55 s behind, every ledger's time stood still.

**Cause.** A start preferred the witnesses' clock if it was earlier. That was the median of the nodes that answered, of which one machine could supply half.

The model test of the fix found a second cause. The voting record held the replica's own steady clock, which follows a wrong wall clock. Two replicas that
restarted before the third took the earlier of their records, which was up to 30 s behind.

**Fix.** [One rule](../../decisions/group-clock.md#the-time-at-a-start) counts each machine once, silent ones included. The record holds the group's median.

**Cost.** Nothing measurable: no further call or wait. A group with a majority of wrong clocks is no longer corrected by a minority of the machines.

**Tests.** `TestMinorityOfWrongClocksSetsNoTimeInAnyStartOrder`, `TestStartDuringACorrectionKeepsTheTimeOfTheCluster`,
`TestRestartAfterALastingErrorOfOneClockKeepsTheTime` and `TestMergedClockCountsEachMachineOnce`.
