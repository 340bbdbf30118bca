# Concurrent streams of the SDK failed on a healthy cluster

**Found by** an independent test of [the fix for hidden resends](sdk-hidden-resend.md).

**Symptom.** 11 to 32 of 1,400 concurrent `StreamLedgerEvents` calls failed with "cannot rewind body after connection loss".

**Cause.** `net/http` selects a connection before it opens the stream. If the connection becomes unusable in between, it closes
the unsent body and needs `GetBody`, which that fix had cleared. A single-use connection becomes unusable when another call
selects it too, and a shared one at its stream limit or on `GOAWAY`. A bidirectional stream never had `GetBody`, so it had this race before.

**Fix.** Each stream with its own connection also has its own connection pool. `GetBody` works until the first read of the body.

On a healthy cluster with retries off, failures fell from 22 to 0 of 1,400 `StreamLedgerEvents` calls, and from 14 to 0 of 1,400
`WriteStream` calls. Bursts of 1,500 to 3,000 calls on shared connections had none before or after.

**Cost.** A few allocations for each call, not measured.

**Test.** `TestUnsentRequestMovesToAnotherConnection`. Since the SDK [selects its connections itself](../../decisions/sdk-connections.md),
`TestOutcomesAndEachLedgerHaveTheirOwnConnection` covers the single-use ones.
