# A token's end broke its HTTP/1.1 connection for every later call

**Found by** an independent test of recorded requests, under load and without a fault. Release 0.3.0 has it too.

**Symptom.** After a token had expired or was revoked during a call, each later call on that keep-alive connection got HTTP 499
`canceled`, with any token. Behind a proxy that pools connections, that hits other members.

**Cause.** The gateway interrupts such a call with a read deadline. Once the body has been read, that deadline fails the background read of
`net/http`, which then cancels the context of the whole connection.

**Fix.** The deadline is set only while the body is incomplete. If the body ends just then, the response closes the connection. No cost.

**Test.** `TestConnectionServesCallsAfterARevokedStream`.
