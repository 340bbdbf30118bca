# One fast clock made a group report a loss after two acceptances

**Found** by an independent test of the witnesses on real processes.

**Symptom.** One member's clock was an hour ahead at an accepted loss. Within that hour the group was wiped and accepted again while its
witnesses were down. At its next reboot it reported a loss, although it had lost nothing since.

**Cause.** The term of an acceptance came from the fastest wall clock. The second term was therefore below the first, which the witnesses
had saved.

**Fix.** The term comes from the group's clock, which a minority of wrong clocks cannot move. If [most clocks are ahead](clock-jump.md)
at the first acceptance, that is not enough. So `accept-loss` keeps the group's term in the operator's directory, under `accepted-terms/`, and the next acceptance starts above it.
With an older copy of that directory, the false report remains possible.

**Cost.** None.

**Tests.** `TestFastClockDoesNotRaiseTheTermOfAnAcceptance`, `TestAcceptanceSupersedesOneWithMostClocksAhead`, and on real processes `TestAcceptancesSupersedeTheEvidenceOfClocksThatWereAhead`.
