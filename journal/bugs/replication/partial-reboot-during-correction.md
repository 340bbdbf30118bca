# A partial reboot during a backward correction stopped the ledgers' time

**Found** by an independent test of the fix for [one machine's slow clock](one-machine-sets-start-time.md), which had caused both cases.

**Symptom.** Every clock was corrected back by 200 s, every node stopped for 150 s, and one of three machines rebooted. One ledger continued its
time, and five stood still, up to 160 s behind it. With `replica_count=1`, a step of 10 minutes and a reboot of two machines, two ledgers stood still beside the running one.

**Cause.** Only a replica's own voting record confirmed the median. A rebooted replica therefore let the machines' wall clocks move it back, and its peers
followed if it ended its survey first. In the second case, a start ignored a single running group, and kept a time that it knew to be behind its log.

**Fix.** In [the rule](../../decisions/group-clock.md#the-time-at-a-start), any replica's record confirms the median, and wall clocks that are behind the log
yield to a running group.

**Why the model missed it.** It had only groups of three, and rebooted all machines or one group. With partial reboots it still passed, because it gave every replica its
witnesses' report at once. With a random delay of those reports, the old rule fails 5 of 40 seeds. It fails all 32 seeds of the second case.

**Cost.** Nothing measurable: a flag in each answer, and no further call or wait. A group whose wall clocks are behind its log now trusts one running group, which may have a wrong lead.

**Tests.** `TestRebootOfAMinorityDuringACorrectionKeepsTheRecordedTime`, `TestRebootDuringABackwardCorrectionTakesTheTimeOfOneRunningGroup` and
`TestRecordBreaksATieWithARebootedMember`.

A reading of this fix found that the lead had no bound. A time that would leave a [gap](clock-jump.md) of an hour after the log is now ignored (`TestOneRunningGroupSetsNoTimeBeyondAGap`).
That costs availability if the group was really down that long: its time stands still until its wall clocks reach the log.

## Still open

A wrong lead of under an hour is still taken (`TestKnownIssueOneRunningGroupPassesOnNoLead`). A rebooted group does not know how long it was down, so that lead looks like a longer outage during a larger correction.

The model's groups of five showed an older bug, in 3 of 96 seeds with and without this fix. Four rebooted replicas, of which two have clocks up to 30 s slow, start
without the fifth and take the earlier middle clock. Waiting for the fifth would stop a group whose fifth is dead. The machines' vote could break the tie, but
was not known in every failing start. No fix was attempted. `TestKnownIssueTwoSlowClocksOfFiveSetNoTimeWhileAMemberIsSilent` shows it.
