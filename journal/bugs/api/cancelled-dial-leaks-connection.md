# A stream that was cancelled during its dial left a connection

**Found by** an independent test of the change that gave each bulk stream its own connection pool, which had introduced it.

**Symptom.** 400 cancelled `FollowLedger` calls left about 350 sockets for a minute, also after `Close`.

**Cause.** `net/http` completes the dial of a cancelled request for a later one, and nothing used or closed that pool again.

**Fix.** A stream that fails to open closes its connection, also one whose dial ends later.

**Failed attempt.** `CloseIdleConnections` on that pool still left 10 of 400.

**Test.** `TestStreamThatIsCancelledDuringItsDialLeavesNoConnection`.
