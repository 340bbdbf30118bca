# A start time skipped events while the group's time ran fast

**Found by** an independent test of the group's clock.

**Symptom.** After a step of every clock by 25 s, a stream with a `start_age_ms` of 30 s lacked a deposit from 1 s after its start.

**Cause.** The gateway subtracted the age from the group's time, which runs 10% fast while it [follows a step](../replication/clock-step-fires-timeouts.md).
It also measured the wait for the group with its wall clock alone, which can step back.

**Fix.** It subtracts the largest advance of a running group's time: the age, a tenth of it, the step of 1 s that is taken at once, and 1% of drift. The age is the greater of the wall clock's and the monotonic clock's.

**Cost.** The margin of 1 s plus 11% of the age first applied to every start, so `events follow --from-now` delivered earlier events without any fault. Now it applies only if the group's
time differs from the gateway's clock by over 0.5 s, or that clock has stepped. A correction that the gateway's machine did not share, and that has ended since the start, therefore gets no margin.

**Test.** `TestStartSkipsNoEventWhileTheGroupsTimeRunsFast`.

## Still open

If a group's time lags and every machine reboots, that time jumps forward by the lag. An earlier start is then late by as much. The log does not tell such a jump from an outage, and treating each outage as
a jump would double the age of every start during one. `TestKnownIssueStartSkipsNoEventAcrossAJumpOfTheGroupsTime` shows it with the time shift.
