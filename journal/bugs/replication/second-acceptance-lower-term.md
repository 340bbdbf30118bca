# One fast clock made a group report a loss after two acceptances

**Found** by an independent test of the witnesses on real processes.

**Symptom.** One member's clock was an hour ahead at an accepted loss. Within that hour the group was wiped and accepted again while its
witnesses were down. At its next reboot it reported a loss, although it had lost nothing since.

**Cause.** The term of an acceptance came from the fastest wall clock. The second term was therefore below the first, which the witnesses
had saved.

**Fix.** The term comes from the group's clock, which a minority of wrong clocks cannot move. If [most clocks are ahead](clock-jump.md)
at the first acceptance, the false report remains possible; an acceptance that hears the witnesses ends it.
`TestKnownIssueAcceptanceSupersedesOneWithMostClocksAhead` shows that report.

**Cost.** None.

**Test.** `TestFastClockDoesNotRaiseTheTermOfAnAcceptance`.
