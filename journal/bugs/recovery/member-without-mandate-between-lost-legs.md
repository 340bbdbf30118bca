# A cycle stayed split if the member between two lost legs had no mandate

**Found by** an independent drill under load, with a ledger and its shard lost together.

**Symptom.** One cycle stayed `PARTY_UNKNOWN` after every lost write had been repeated.

**Cause.** The search for the member between two lost legs skipped everyone who was suspended or locked its own legs. But the finder includes members without a mandate, and a suspension can follow the cycle, or be restored by the first run.
The drill's record was not kept, so that this was its cause is an inference. With a quarter of the 200 most active members without a mandate, instead of 8, one drill left 65 such legs. Two drills with 8 left none, and neither did two with the quarter after the fix.

**Wrong guesses.** A repeated hold, and an earlier run's guess that takes the debt. Both [remain possible](repetition-overtakes-a-waiting-write.md#still-open).

**Fix.** Such a member is the last choice. One that no operator has configured since the loss began is still skipped while it is suspended, because it cannot have been in the cycle.

**Cost.** One query for each ledger in a run with unknown parties. A wrong guess can now net the debts of a member without a mandate. The report names it, and it pays what it receives.

**Test.** `TestRestrictedMemberIsFoundBetweenTwoLostLegs`.
