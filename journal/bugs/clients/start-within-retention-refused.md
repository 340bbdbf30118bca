# A start time within `history_retention` got `CURSOR_EXPIRED`

**Found by** an independent test of the fix for [a start that skipped expired events](start-skips-expired-events.md).

**Symptom.** With `max_clock_skew=1s` and a retention of 60 s, a start 55 s ago was refused, although all of its events were retained.

**Cause.** The gateway compared the horizon with the start less the margin for a fast clock, which is 1 s plus 11% of the age whenever the clocks disagree at all.

**Fix.** The search keeps that margin. The comparison allows only for the gain that the disagreement explains: the gateway's own step, its distance from the group's time, and the injected skew.
A comparison without any margin would skip the events that a fast clock has expired early, so it was not chosen.

**Cost.** Nothing measurable: no query is added. A start that is nearer to the horizon than the clocks' disagreement is still refused. As for clocks that agree, a gain that has left no such sign gets no margin.

**Tests.** `TestStartNearTheEndOfTheRetentionIsAccepted` and `TestStartIsRefusedIfAFastClockHasExpiredALaterEvent`.
