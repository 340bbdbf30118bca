# A slow link stopped a gateway's writes

**Found by** an independent test of [an earlier fix](../tokens/revoked-token-on-stale-gateway.md), with a round trip of 1.1 s to the ledgers.

**Cause.** A write needs a recent poll of the revocations, and each poll timed out after 1 s.

**Fix.** When no ledger answers in time, a second poll waits for 2.5 s. Such polls [overlap](slow-link-delays-events.md).

**Cost.** One more query of each ledger during an outage.

**Left.** Beyond 2.5 s no answer is recent enough, so writes are refused. The gateway is then not ready, and its clients leave it.

**Failed attempts.** A write waited for a poll that began at most 2.5 s before the write *arrived*, instead of before it is sent. The write is then concurrent with every
revocation that the poll has missed. That passed the expected failure below. Two timeouts of the slow polls were tried on real processes, with 20 deposits through
a gateway whose ledger was behind a delaying proxy:

| Round trip | Unchanged | Timeout of 5 s | Timeout of 3 s |
|---|---|---|---|
| 2.6 and 2.8 s | Not ready, all refused | Ready, all confirmed | Ready, all confirmed, but `IssueToken` for a member fails |
| 3.2 s | Not ready, all refused | Ready, all `UNAVAILABLE` although applied | Not ready, all refused |

A write's own timeout is 3 s plus the commit delay, so the limit only moves by half a second. In return, clients stay on a gateway that cannot serve every call, which they
now leave for a healthy one. Both were reverted. A fix needs all of the gateway's timeouts to follow the round trip, including the 2.5 s within which a revocation must act.

**Tests.** `TestWritesAreAdmittedWithARoundTripAboveTheProbeTimeout`, and the expected failure
`TestKnownIssueWritesAreAdmittedWithARoundTripAboveTheRevocationDelay`.

**A check in the ledger** of the gateway's position in the revocations was considered too, and not built. It does not replace the recent poll: a ledger beyond a partition lacks the revocation itself, and
a submission, a move or an operator's call passes no ledger. It would also meet the same timeout of 3 s.
