# Cancellations bypassed the quota, and three inputs passed unchecked

**Found by** an independent test of permissions, tokens and limits.

**Symptom.** Cancelling a cancelled debt under new request IDs stored each ID and used no quota. A repeated
`ConfigureParticipant` did use it. `attempt=2^31` failed only its own item, and three methods stored a request ID that ends
with a space.

**Cause.** The gateway refunded every duplicate, although that cancellation is a duplicate with a new ID. The other checks
were missing.

**Fix.** The ledger reports that it has stored an ID, and `ConfigureParticipant` is charged like any write. The gateway makes
the missing checks.

**Cost.** A new field in a ledger's result.

**Tests.** `TestCancellationOfCancelledDebtSpendsQuota`, `TestRepeatedConfigurationSpendsNoQuota` and
`TestGatewayValidatesAttemptAndRequestID`.
