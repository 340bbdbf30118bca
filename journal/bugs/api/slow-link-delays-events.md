# Agents missed their locks at a round trip of 1.4 s

**Found by** an independent test of [the fix that caused it](../tokens/revoked-read-after-partition.md), on real processes.

**Symptom.** With that round trip between an agent's gateway and the ledgers, 4 of 8 cycles were refused with `PARTICIPANT_TIMEOUT`.

**Cause.** A poll is recent for 2.5 s from its start. Only one poll with a timeout above 1 s ran at a time, so the last answer became
two round trips old. Events then waited for a read of the revocations.

**Fix.** While no answer is newer than 1 s, such a poll starts every 0.5 s. The last answer thus stays recent up to a round trip of 2 s.
After a failure only one runs, because several copies of a large page could keep a link saturated.

**Rejected.** Counting a poll's age from its end would exceed the promised 2.5 s.

**Cost.** Up to two small queries a second for each ledger on such a link. Above 2 s, events still wait for one more round trip.

**Test.** `TestPollStaysRecentWithARoundTripAboveTheProbeTimeout`.
