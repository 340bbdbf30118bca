# A slow link stopped a gateway's writes

**Found by** an independent test of [an earlier fix](../tokens/revoked-token-on-stale-gateway.md), with a round trip of 1.1 s to the ledgers.

**Cause.** A write needs a recent poll of the revocations, and each poll timed out after 1 s.

**Fix.** When no ledger answers in time, a second poll waits for 2.5 s. Such polls [overlap](slow-link-delays-events.md).

**Cost.** One more query of each ledger during an outage.

**Left.** Beyond 2.5 s no answer is recent enough, so writes are refused.

**Tests.** `TestWritesAreAdmittedWithARoundTripAboveTheProbeTimeout`, and the expected failure
`TestKnownIssueWritesAreAdmittedWithARoundTripAboveTheRevocationDelay`.
