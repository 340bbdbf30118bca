# Cycles on an unreachable ledger delayed other submissions

**Found by** `TestInquiriesUnderFaults`, seed 9102492.

**Symptom.** Every shard and ledger 1 were down from 5.7 s to 50 s. Four cycles on ledgers 2 and 3 were `REFUSED` 4.2 to 6.4 s
after their bounds, which the audit counts from the client's first attempt, at 5.2 s.

**Cause.** A gateway had one limit of unanswered submissions for each shard, whatever their ledgers: 4, with
`max_in_flight_cycles=6`. Cycles that awaited ledger 1 held three slots of one gateway and two of another until the outage ended.
Other submissions shared the rest, at 2.8 s for each refusal, and got `OVERLOADED` meanwhile.

**Fix.** A waiter that awaits an unreachable ledger counts only against submissions with a leg on an awaited ledger. Those can
therefore not take the slots of the others.

**Cost.** A gateway holds up to twice the limit. The 128 MiB of submissions are still shared, and so is the second half of the slots if
another ledger fails later.

**Not kept.** An early `IN_DOUBT` would precede the outcome bound, and a repetition takes a slot again.

**Tests.** `TestWaitersOfUnreachableLedgerDoNotBlockOtherSubmissions` in `internal/lab/sim`, and
`TestBlockedWaitersLimitOnlySubmissionsOnTheirLedgers` in `internal/settlement/outcome`.
