# Late outcomes that were a cancelled poll

**Symptom.** An outside check of the promises kills the shard for good and partitions one ledger for 70 s. One run at release 0.4.0 reported nine late
outcomes that the partition did not excuse, among them a found cycle that was refused with `COORDINATOR_UNAVAILABLE`.

**Wrong guess.** The finder's markers for a cycle without a reservation were late. But the check knows a found cycle only from its legs, so each had a reservation.

**Reproduction.** Two runs on free cores passed. Of eight at once on four cores, two failed with two late outcomes each.

**Cause.** The check, and not the system. It polls `GetCycle` from 12 s before a cycle's bound, which for three hops is about 107 s after the shard's end. At the
same moment it drained its load, and cancelled those polls with the other requests. A look-up without a shard takes over a second, and the record shows each of
the four calls cancelled after 0.6 s or less, about 10 s before its bound. The next call for those cycles came after a restart of the whole cluster, 4 to 10 s past the bound, and had the outcome.

**Fix.** A cancelled poll returns its cycle to the list that the check reads next, still before the bound. The limits are unchanged. Eight runs at once then passed, and two of them had a cancelled poll.

`TestFoundCycleHasAnOutcomeWithoutItsShard` covers the system's side. The same check expected a late refund after a ledger's outage of 50 s from the final timeout,
which is now on time. `TestOutageAtTheFinalTimeoutKeepsTheOutcomeAndFlagsALateRefund` and `TestLedgerThatAwaitsNoOtherFlagsItselfBeforeALateRefund` have outages that still make one late.
