# A start time skipped events while the group's time ran fast

**Found by** an independent test of the group's clock.

**Symptom.** After a step of every clock by 25 s, a stream with a `start_age_ms` of 30 s lacked a deposit from 1 s after its start.

**Cause.** The gateway subtracted the age from the group's time, which runs 10% fast while it [follows a step](../replication/clock-step-fires-timeouts.md).
It also measured the wait for the group with its wall clock alone, which can step back.

**Fix.** It subtracts the largest advance of a running group's time: the age, a tenth of it, the step of 1 s that is taken at once, and 1% of drift. The age is the greater of the wall clock's and the monotonic clock's.

**Cost.** The margin of 1 s plus 11% of the age first applied to every start, so `events follow --from-now` delivered earlier events without any fault. Now it applies only if the group's
time differs from the gateway's clock by over 0.5 s, or that clock has stepped. A correction that the gateway's machine did not share, and that has ended since the start, therefore gets no margin.

**Tests.** `TestStartSkipsNoEventWhileTheGroupsTimeRunsFast` and `TestStartHasNoMarginWhileTheClocksAgree`.

## Still open

If a group's time lags and every machine reboots, that time jumps forward by the lag. An earlier start is then late by as much. The log does not tell such a jump from an outage, and treating each outage as
a jump would double the age of every start during one. `TestKnownIssueStartSkipsNoEventAcrossAJumpOfTheGroupsTime` shows it with the time shift.

**A start by position** was considered, and not built. A client that has heard the group has a position already, its cursor. The age serves only a client that has heard nothing, so someone else must know where the group was.

| Who would know | Why that does not replace the search by time |
|---|---|
| The gateway, from a cursor that it reads twice a second | Every start would deliver up to 0.5 s of earlier events, which was a bug of its own. Narrowing that needs the group's time again. A gateway that has restarted has no such cursor, and the jump comes from a reboot. |
| The gateway, from the offsets of the group's time that it has seen | It would detect a jump, but only above its own noise and only while it runs. That is one more rule by clock, with the same remainder. |
| The group | Its history has no entries for idle time. A lag of 60 s that ends at a reboot leaves the same records as an outage of 60 s, and the same request then needs two different starts. |

Only a log that records its lag behind the clocks would tell the last two apart. That is a change of the replicated time, and has not been tried.
