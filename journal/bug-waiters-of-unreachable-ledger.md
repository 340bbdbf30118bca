# Cycles on an unreachable ledger delay other submissions

**Found by** `TestInquiriesUnderFaults`, seed 9102492. **Open.**

**Symptom.** Every shard and ledger 1 were down from 5.7 s to 50 s. Four cycles on ledgers 2 and 3 were `REFUSED` 4.2 to 6.4 s
after their bounds, which the audit counts from the client's first attempt, at 5.2 s.

**Cause.** A gateway has one limit of unanswered submissions for each shard, whatever their ledgers: 4, with
`max_in_flight_cycles=6`. Cycles that awaited ledger 1 held three slots of one gateway and two of another until the outage ended.
Other submissions shared the rest, at 2.8 s for each refusal, and got `OVERLOADED` meanwhile. The four were accepted only between
41.6 s and 47.3 s. They reserved nothing.

**Options,** of which none has been implemented:

| Change | Obstacle |
|---|---|
| Do not count waiters of an unreachable ledger. | Their memory needs another limit, at which the same delay occurs. |
| Answer them `IN_DOUBT` early. | That status would precede the outcome bound, and a repetition takes a slot again. |
| A limit for each ledger. | It changes the documented limit, and a cycle with an unreachable ledger also counts on its reachable ones. |

**Test.** `TestKnownIssueWaitersOfUnreachableLedgerDoNotBlockOtherSubmissions` in `internal/lab/sim`.
