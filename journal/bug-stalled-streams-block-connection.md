# Stalled write streams blocked the other calls of their connection

**Found by** an independent test of the API with a standard gRPC client.

**Symptom.** While a client did not read the results of several `WriteStream` calls, its `ClaimLeg` on the same connection never arrived.

**Cause.** HTTP/2 returns a connection's credit only when a handler reads, and two streams' windows filled the connection's.
[The earlier fix](bug-sdk-stays-on-failed-gateway.md) gave each pipeline of the SDK a connection, which helps no other client.

**Fix.** The connection's window is the sum of its streams' windows. `net/http` documents a limit of 4 MiB, but its source accepts
2 GiB; the test fails if that changes. Dividing 4 MiB among 1,024 streams instead would limit each to 40 KB/s at a round trip of 100 ms.

**Cost.** Each call that the gateway has admitted but is not reading can buffer 2 MiB, as it could before on a connection of its own.

**Test.** `TestStalledWriteStreamsDoNotBlockTheirConnection`.
