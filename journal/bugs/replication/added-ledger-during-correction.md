# A ledger that was added during a correction of the clocks settled nothing

**Found** by an independent test of clock faults.

**Symptom.** Every clock was corrected back by 10 minutes, which the groups follow at a tenth of the elapsed time. A ledger that was added then started 599 s behind them, and its cycles were refused with `LEDGER_UNAVAILABLE`.

**Cause.** A starting group took the earlier of its own clocks and the witnesses' clock, even if that was the time of running groups. A group that was rebuilt or rebooted alone did the same.

**Fix.** It takes the witnesses' clock if at least two running groups share it. One group alone may have a majority of wrong clocks, and a lead cannot be undone.

**Cost.** Nothing measurable: one comparison at a start. A group that starts while most others have a wrong time now shares that time, instead of refusing their cycles.

**Tests.** `TestStartTakesTheLeadOnlyOfSeveralRunningGroups` and `TestMergedClockIsOneGroupTimeOnlyIfTwoGroupsShareIt`.
