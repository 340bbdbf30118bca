# The SDK and the command line took errors after a hidden resend as final

**Found by** a review of the clients for [the console's mistake](../console/console-browser-resend.md).

**Symptom.** Against mock servers, a write that may have applied ended as `UNAUTHENTICATED` or `INVALID_ARGUMENT`. A command
then did not print its random request ID.

**Cause.** `net/http` resends a request with `GetBody` after the peer resets its stream with `PROTOCOL_ERROR`. A proxy's bare
`unimplemented` status was decoded as `INVALID_ARGUMENT`, which is a verdict. A command named its ID only for uncertain
errors.

**Fix.** `GetBody` fails [once the body was read](sdk-unsent-request.md), so the SDK's interceptor makes every resend, and reports `unimplemented` as `INTERNAL`. A command
names its ID with every error that is no verdict. The SDK cannot see a proxy's retry, so its caller must then apply
`client.IsVerdict`.

**Cost.** A call that crosses a `GOAWAY` counts as uncertain and waits for one backoff. If it is not idempotent, it fails
with `UNAVAILABLE`.

**Test.** `TestResetOfASentRequestKeepsUncertainty`, `TestUnimplementedStatusIsNoVerdict` and
`TestEveryErrorExceptAVerdictNamesTheRequestID`.

## Still open

A proxy's resend that a gateway rejects has the same response as a rejected first attempt, so no rule in the SDK can tell them apart.
The expected failure is `TestKnownIssueErrorOfAProxysResendIsUncertain`.

**Failed attempt.** The unary interceptor reported every error of a write that is no verdict as `UNAVAILABLE`. That test then passed, but
`TestRetries`, `TestFailedPollIsNoRejectionOfTheClose`, `TestRefusalByHTTPIsNotRetryable` and `TestUndecodedBatchIsTooLarge` failed. A rejected
token, an untrusted certificate and an oversized batch became retryable, and `OVERLOADED` lost its code. The second of those tests gets the
same code from its server as the expected failure, and requires the opposite result.
