# A gateway rejected writes that it had applied

**Found by** independent tests of the SDK, of the command line and of tokens.

**Symptom.** A transfer whose token expired during its commit moved the money, and was answered `UNAUTHENTICATED`, which is
final.

**Cause.** The token's end cancelled the call, and its cause replaced whatever the handler returned. A write stream also went
on to apply messages that it had buffered.

**Fix.** After its token has ended, a call sends nothing more, and waits up to 5 s for the verdicts of what it has sent.
Whatever is still open then is `UNAVAILABLE`. A stream ends with `UNAUTHENTICATED` only once it has answered every item that
it began. The other codes were checked against the same rule: an undecodable reply, a retryable result of a resent batch, and
a `ConfigureParticipant` or `RemoveMember` that is partly done are now `UNAVAILABLE`.

**Cost.** A revoked token's write calls last up to 5 s longer, and get their results.

**Tests.** `TestWritesAreAnsweredAfterTheirTokenHasEnded` and `TestSubmissionIsUncertainAfterItsTokenHasEnded`.
