# The SDK reported an applied write as rejected

**Found by** independent tests of the SDK, of permissions and of the command line.

**Symptom.** At each end of a token, a `Writer` gave every transfer in flight a final `UNAUTHENTICATED`, also under
`KeepTokenRenewed`; about 95% of them had moved the money. A unary call did the same if its retry met an expired token or
a gateway with a wrong certificate. The command line then printed no request ID, and an import listed posted rows as rejected.

**Cause.** The SDK returned the last attempt's error, and forgot that an earlier attempt had gone unanswered.

**Fix.** `client/uncertainty.go` has one rule for calls, batch items and pipelines: after an attempt that ended with
`UNAVAILABLE` or `INTERNAL`, every error that is not the write's verdict becomes `UNAVAILABLE`. A call or stream whose token has
been renewed is repeated with the new one. An import stops at such an error, and counts its rows as unconfirmed. The Python example
repeats retryable items. A command also treats SIGHUP as an interrupt, so that it names its ID.

**Cost.** A failed connection counts as an uncertain attempt although nothing was sent, so some writes that had no effect
are reported as uncertain.

**Tests.** `client/uncertainty_test.go`; `TestAnswersAfterALostReply` and `TestSIGHUPDuringAWriteNamesItsID` in
`internal/operator/cli`; `TestExampleRetriesACallWithoutAVerdict`.
