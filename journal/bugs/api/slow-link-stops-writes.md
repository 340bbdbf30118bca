# A slow link stopped a gateway's writes

**Found by** an independent test of [an earlier fix](../tokens/revoked-token-on-stale-gateway.md), with a round trip of 1.1 s to the ledgers.

**Cause.** A write needs a recent poll of the revocations, and each poll timed out after 1 s.

**Fix.** When no ledger answers in time, a second poll waits for 2.5 s. Such polls [overlap](slow-link-delays-events.md).

**Cost.** One more query of each ledger during an outage.

**Left.** Beyond 2.5 s no answer is recent enough, so writes are refused. The gateway is then not ready, and its clients leave it.

**Considered.** A write could wait for a poll that began at most 2.5 s before the write *arrived*, instead of before it is sent. That keeps the promise, because the
write is then concurrent with every revocation that the poll has missed. But a write's own timeout is 3 s plus the commit delay, so the limit would only move
from 2.5 s to about 3 s, and each message of a stream would wait up to 1 s for its own poll. It was not built.

**Tests.** `TestWritesAreAdmittedWithARoundTripAboveTheProbeTimeout`, and the expected failure
`TestKnownIssueWritesAreAdmittedWithARoundTripAboveTheRevocationDelay`.

**A check in the ledger** of the gateway's position in the revocations was considered too, and not built. It does not replace the recent poll: a ledger beyond a partition lacks the revocation itself, and
a submission, a move or an operator's call passes no ledger. It would also meet the same timeout of 3 s.
