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

## A token that expires before a proxy's resend

The gateway now says how long ago the token expired. If the call has lasted that long, an earlier copy may have applied, and all three SDKs report `UNAVAILABLE`, or retry with a renewed token.
A direct call that crosses the expiry is then uncertain too. The rule is tested in `sharedRules`, and the field by `TestRefusalOfAnExpiredTokenHasItsAge`.

## Still open

That leaves a revocation, a replaced key, an overload that outlasts the retries, and an expiry within the difference of two gateways' clocks. A revocation has no time, and takes up to 2.5 s to act, so the same rule would hide `UNAUTHENTICATED` from direct calls.
Answering a revoked token from the stored verdicts would let it probe IDs, and would miss an attempt in flight. Such a resend has the same response as a rejected first attempt, so no rule in the SDK can tell them apart.
The expected failure is `TestKnownIssueErrorOfAProxysResendIsUncertain`.

**Failed attempt.** The unary interceptor reported every error of a write that is no verdict as `UNAVAILABLE`. That test then passed, but
`TestRetries`, `TestFailedPollIsNoRejectionOfTheClose`, `TestRefusalByHTTPIsNotRetryable` and `TestUndecodedBatchIsTooLarge` failed. A rejected
token, an untrusted certificate and an oversized batch became retryable, and `OVERLOADED` lost its code. The second of those tests gets the
same code from its server as the expected failure, and requires the opposite result.
