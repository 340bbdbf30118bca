# After a shard's loss, the audit fails a repeated outcome

**Found by** an independent test of repetitions after a shard's loss, on real processes.

**Symptom.** A cycle settled in 0.3 s, and its shard lost its data. A repetition after the cycle's bound got `SETTLED`, and
`cervane audit` then failed `outcome_bound`. No money moves.

**Cause.** The shard logs the first cycle's timeouts with the repetition's times, which order its lists. The time of the first answer was
only in the lost log.

**Still open** (`TestKnownIssueTimelyOutcomeStaysTimelyAfterAShardsLossAndARepetition`).

**Failed attempt.** For such a cycle, `GetCycle` returned the time of the last release as `answered_at_ms`, which passed that test. But a
cycle whose first answer came 201 s after its release got the same timely value, so the audit would pass a late outcome. Not tried: an audit
that counts such an outcome's time as unknown.
