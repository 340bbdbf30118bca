# A submission was answered IN_DOUBT, and was later NOT_FOUND

**Found by** an independent test that killed a shard and a cycle's ledger before the submission.

**Symptom.** `SubmitCycle` answered `IN_DOUBT` at its bound. After the recovery, `WatchCycle` said `NOT_FOUND` for good.

**Cause.** The gateway described a cycle that no group had recorded, and dropped the waiter, which was its only trace.

**Fix.** The answer is `IN_DOUBT` only if the shard or a ledger is known to have the cycle. Otherwise it is `UNAVAILABLE`,
which tells the client to repeat the ID. The gateway also hands the shard a refusal when it returns, which the shard
ignores if it knows the ID. So the submission gets an outcome without a repetition, unless that gateway stops first.

**Cost.** A client sees `UNAVAILABLE` where it saw `IN_DOUBT`.

**Tests.** `TestSubmissionThatNoGroupHasIsUncertainAndThenRefused` and
`TestUncertainSubmissionKeepsTheOutcomeThatItsShardHas` in `internal/settlement/outcome`.
