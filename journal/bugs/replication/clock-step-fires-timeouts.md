# A step of most clocks fired timeouts early

**Found** by a review of the [steady clock's](clock-jump.md) limits.

**Symptom.** Two of three clocks were 29 s ahead for 3 s. The group's time jumped by 29 s, which fires timeouts and releases debts, and then stood still for as long.

**Cause.** A steady clock took every step of up to 30 s at once.

**Fix.** It follows every step above 1 s by a tenth of the time that passes, in both directions. `ClockWrong` fires meanwhile.

Slewing alone lets two faults add up that never overlap: a repaired clock is still wrong for minutes, and forms a majority with the next wrong one. So a clock steps at once
towards the median, which that cannot move.

The first version also slewed away the error of a start, whose estimate is late by the delay of the answers. A replay then missed its first postings in two of five runs, because their times
preceded its start. A starting replica now keeps its own clock if that is within 2 s of the estimate (`TestDelayedWitnessReportLeavesNoLag`).

| Option for a step above 30 s | Verdict |
|---|---|
| Never follow it | A true correction, or a suspension of every machine, then needs an operator |
| Follow it by 1/1,000 | A true correction of a minute takes 17 hours |
| Ignore it for an hour, then follow it by a tenth | Built and removed. An independent test restarted two replicas of one ledger during a correction. That ledger waited another hour, fell 360 s behind the others, and refused every cycle with them for ten times the step. Every restart, added ledger and witness would have to learn when the step began |
| Follow it by a tenth at once | Chosen. It needs no state, so all groups move at one rate |

**Cost.** A true correction of most clocks takes ten times its size. Meanwhile debts fall due late by that error. No group stops.
Tests that need a jump use the time shift. An independent review found that chaos runs had lost their jumps and standstills, so the fault `clock_skew` uses it too, for up to 30 s on a whole group.

**Tests.** `TestBriefStepOfMostClocksLeavesNoLead`, `TestRestartDoesNotDelayACorrection`, `TestTimeAdvancesAfterAStepBackOfEveryClock` and `TestRepairedClockReturnsToTheMedianAtOnce`.

## Still open

A source that goes wrong and stays so gives the same readings as one that was wrong and has been corrected. A group must follow both or neither, and follows both:
`TestKnownIssueLastingStepOfMostClocksLeavesNoLead`.
