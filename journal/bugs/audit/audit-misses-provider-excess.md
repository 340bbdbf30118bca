# The audit missed an excess over a provider's limit

**Found by** a review of the project's own records.

**Symptom.** A provider paid twice its limit, with a change of its cash reserve in between, and the audit passed.

**Cause.** Setting the limit starts its sum anew, even to the same value. An account's event did not tell that from another change, so the audit restarted the sum at each one.

**Fix.** From `VersionProviderLimitEvents` on, the event has `is_provider_limit_set`, in a free bit of the journal's record. Earlier events keep the weaker check.

**Cost** (from the code, not measured). A rule of version 8, and one bit that was free.

**Tests.** `TestProviderStaysWithinItsLimit`, `TestAuditFollowsAProviderLimitThatIsSetAgain`.
