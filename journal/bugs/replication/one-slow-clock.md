# One slow clock stopped a ledger's time

**Found by** an independent test of the storage.

**Symptom.** Two members restarted together while the third was down. One clock was then set back by an hour, and the ledger's
time stood still.

**Cause.** Neither member had a reading of the third clock, and the earlier of two was taken.

**Fix.** Every member has a value for every clock from the end of its survey, and a [steady clock](clock-jump.md) does not
follow such a step. If the clock is already wrong at the restart, and so is behind the log, the other one is taken.

**Test.** `TestOneSlowClockDoesNotStopTimeWhileAMemberIsDown`.
