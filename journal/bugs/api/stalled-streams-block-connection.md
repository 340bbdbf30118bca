# Stalled write streams blocked the other calls of their connection

**Found by** an independent test of the API with a standard gRPC client.

**Symptom.** While a client did not read the results of several `WriteStream` calls, its `ClaimLeg` on the same connection never arrived.

**Cause.** HTTP/2 returns a connection's credit only when a handler reads, and two streams' windows filled the connection's.
[The earlier fix](sdk-stays-on-failed-gateway.md) gave each pipeline of the SDK a connection, which helps no other client.

**Failed attempt.** dcba7fd2, which also has a test, made the connection's window the sum of its streams' windows. In one independent run,
cancelled streams then closed their connection, and one connection without a token took over 1 GiB. It was undone.

**Fix.** One stalled stream holds half of the connection's window, which harms no other call. A second one ends once its response has made no
progress for 3 s while its handler reads no request; the reset returns its credit. The other calls then wait about 5 s at most for each such pair.

**Rejected.** Smaller stream windows would only raise the number of streams that block a connection, and would slow every stream on a long link.
Ending every stalled stream would break the backpressure of a client with one stream.

**Test.** `TestStalledWriteStreamsDoNotBlockTheirConnection`, which also checks that one stream stays open.
