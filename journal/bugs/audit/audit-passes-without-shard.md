# The audit passed without having read a shard

**Found by** an independent test of the close of day and the audit.

**Symptom.** With a shard down, `cervane audit` printed five passes for a history with a late outcome.

**Cause.** A shard without a status had cursor 0, which every stream has reached, and the result of the wait was dropped.

**Fix.** An audit without clients' records waits for the shard up to `--unreachable-timeout`, and then fails `gapless_stream`.
`replay` and `chaos` have their clients' outcomes, and are unchanged.

**Cost.** The audit cannot pass while a shard is down.

**Test.** `TestDetachedAuditFailsWithoutAShard`.
