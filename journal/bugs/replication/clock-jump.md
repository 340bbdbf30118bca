# A short jump of two clocks destroyed history

**Found** in the project's own records. An independent test of the storage showed the loss.

**Symptom.** Two of a ledger's three clocks were 401 days ahead for 4 s. Its history and used IDs expired, a repeated deposit
applied twice, and its time then stood still. A jump on ledger 1 also closed a future date.

**Cause.** The leader stamped entries with the median of the wall clocks, and a group's time cannot go back.

**Fix.** The median is taken over steady clocks, which follow a step of over 30 s by only a tenth of the time that passes.
A starting member sets its steady clock from a running peer, and is not counted before. If the whole group starts, it takes the
earlier of its own median and that of the other nodes' steady clocks.

From version 4, an interval of an hour or more between two entries does not count towards the retention of history and used IDs.
So even a jump that is adopted expires nothing, and from version 5 [no revocation](../tokens/wrong-start-ends-revocations.md) either. The extension ends when all that precedes the gap has expired, because a lasting
one would fill the disks after the restore of an old backup.

A steady clock that is a minute behind the log is known to
be wrong and follows its wall clock, so a machine that boots without the date is not stuck with it.

**Not kept.** Following every step at half speed would change the effect of the small skews that fault tests inject, and gains
an hour in two. Never following a large step would leave a cluster wrong for good after a true correction. Letting one earlier clock
overrule the median after a gap of a day was built and [removed](start-time-regressions.md).

## What cannot be prevented

If every machine reboots and the cluster starts with a majority of wrong clocks, the disks and clocks are those of a true outage of that length with a
minority of stale clocks, after
which timeouts must fire and the time must be the present. So that jump is adopted: timeouts fire, debts fall due, and a date can
close. The group's time then stays ahead, and only a restore takes it back.

That proof needs the reboots. If only the processes restart, the jump is adopted too, but by choice.
With the machines' monotonic clocks, a cluster could tell such a restart during a jump
from an outage. It could not tell it from a restart by which the operator adopts a true correction of clocks that were behind: the
same clocks step by the same amount in both. Refusing both would leave a corrected cluster wrong for ten times the correction, or until
every machine reboots, unless the operator could confirm a correction. That was not built. `TestKnownIssueStartWithEveryClockAheadKeepsTheTime` shows the limit.

### After a reboot, the close cannot be withheld either

Take any interval G. In execution A the cluster is down for G and starts with right clocks. In execution B it restarts at once, with
every clock G ahead. The machines reboot in both, and no client calls. Disks, clocks and messages are then equal, so the closer does the same in both.
In A the manual promises that a schedule closes the latest due date, with its `--pay-due`, and that a date closes by itself after 8 days.
So B closes that date and pays those debts too. G can be as short as the time to the next cut-off.

**Attempt.** A prototype suspended scheduled and automatic closes after a gap in ledger 1's time, until an operator's `day close`. It ran on
the closer's fixture with a daily schedule:

| Suspended from a gap of | Gaps of 14 h and 64 h | Gaps of 5, 9 and 401 days |
|---|---|---|
| 1 h | No close, so a night's or a weekend's outage stops the schedule | No close |
| 96 h | Closes, so clocks that far ahead still close a future date | No close |

Both fail `TestHistoryExpiresAfterASingleClose` and `TestUnreadableScheduleIsAnErrorAndBoundsTheOpenDay`. After a true outage above the limit,
no due debt is paid and history grows without a bound until an operator acts. Every limit trades one broken promise for another, so it was not kept.
After the reboots, only a time source outside the cluster separates the two executions.

Version 7 [waits for a confirmation](../../decisions/calendar-time-zone.md#after-a-gap-in-time) after all. Until then one test was A and an expected failure was B, and both ran the same function.
That function models no monotonic clock, so it shows nothing about a restart without a reboot.
A second prototype closed the date but paid nothing if the last cut-off was 96 h old. A then left a funded due debt unpaid, after outages of 5 and 30 days.

## Cost

A true step of over 30 s takes ten times its size to follow, unless every node is stopped and started. That includes the time for
which every machine was suspended, as the monotonic clock omits it. Wrong clocks still gain 30 s, or a tenth of their duration.
Snapshots of version 4 have 32 more bytes.

**Tests.** `TestLargeStepOfAMajorityOfClocksIsNotFollowed`, `TestLastingStepOfEveryClockIsFollowedInTheEnd`,
`TestStartWithEveryClockWrongExpiresNothingEarly` and
`TestGroupThatStartsWithoutTheDateTakesItAtOnce`. Two tests moved a
ledger's time with one large step: one now takes steps of 25 s, and the other restarts the ledger alone.

## The steady clock in the voting record

The jump was later refused across restarts of processes too. The record, which ends with the machine's uptime, holds the steady clock's offset
from the machine's monotonic clock. An operator adopts a true correction by deleting the records, which is the confirmation that was missing above.

A first version took the offset alone. A laptop that had been suspended overnight would then have stayed behind after a restart, for ten nights.
Adding the suspended time counts it twice if the steady clock has caught up meanwhile, and a lead cannot be undone. So a start takes the wall
clock, limited to the range between those two values. Dropping the clock at a graceful stop was rejected: a service manager stops gracefully too.

This also lets two restarted replicas with one wrong wall clock go on without the third. `TestStartWithEveryClockAheadKeepsTheTime` and
`TestRestartOfEveryProcessAdoptsNoClockStep` check it, and `TestKnownIssueRebootWithEveryClockAheadKeepsTheTime` is what remains.

## A boot waits for its time source

Steps in a running group have [their own entry](clock-step-fires-timeouts.md), which replaces the 30 s above.

After a reboot, one difference from a true outage exists if only the hardware clocks are wrong: the kernel calls its clock unsynchronized until NTP has corrected it. `time-sync.target` does not
wait for that unless a further service is enabled, which can wait for ever. So a group that would adopt a gap of an hour now waits while the kernel says so, or while its own clock is behind the median,
until the machine has been up for two minutes. That delays only a start after an outage of an hour, by two minutes at most.
`TestBootWithClocksAheadAwaitsTheirCorrection` and `TestWaitForATimeSourceIsBounded` simulate the kernel's answer; no machine was rebooted.

A wrong NTP source is still adopted, by the proof above. Awaiting the operator at each gap would make every long power cut need one. Awaiting only above some weeks would do the same to each old data directory,
and still adopt a wrong day. Neither was built.
