# The audit failed an outcome that a gateway had given in time

**Found by** an independent test of the close of day and the audit.

**Symptom.** After a shard's outage of 45 s, `cervane audit` failed `outcome_bound` for a cycle whose client had its outcome in time.

**Cause.** That audit takes an outcome's time from the shard, which logs it on its return. The gateway's answer left no record, so
the history equalled one in which the gateways were down too.

**Fix.** From version 5 on, whoever takes an outcome from the ledgers has one of them record the time: a gateway for a submission or
the first look-up within the bound, and the finder for its own cycles. It is the cycle's reachable ledger with the latest clock, by
which the bound counts. `GetCycle` returns the time as `answered_at_ms`. The audit asks for it if the shard's time is late. Without a
record within the bound, it fails as before. The record is on a ledger because it must survive the gateway while the shard is down.

**Cost.** One history key for each such outcome, and one `GetCycle` in the audit for each late one. A gateway at first recorded its answers
up to a second later, so the audit still failed one whose gateway died meanwhile. Now each answer without the shard waits for that commit,
at most 1 s, which up to 4,000 answers share (`TestTimelyAnswerIsRecordedIfItsGatewayStops`).

**Tests.** `TestDetachedAuditFailsOnlyTheOutcomeThatNoGatewayGaveInTime` in `internal/operator/audit/live`, and
`TestLedgersRecordWhenAnOutcomeWasGivenWithoutTheShard` in `internal/settlement/outcome`.
