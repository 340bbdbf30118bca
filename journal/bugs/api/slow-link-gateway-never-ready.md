# A gateway on a slow link never became ready

**Found by** an independent test of [an earlier fix](slow-link-stops-writes.md), with a round trip of 1.1 s to every ledger.

**Symptom.** After a restart, the gateway refused every call with "cannot read the revoked tokens from any ledger". Release 0.3.0 does too.

**Cause.** The second poll, which waits for 2.5 s, only admitted writes. It did not mark the revocations as loaded, and copied none to
the ledgers that lacked them.

**Fix.** Both polls run the same function, which does all three.

**Cost.** None.

**Test.** `TestRevocationsAreLoadedWithARoundTripAboveTheProbeTimeout`.
