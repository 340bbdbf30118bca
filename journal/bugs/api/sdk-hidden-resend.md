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

## A revocation or a new key before a proxy's resend

These had no age, because a revocation took up to 2.5 s to act. It now [acts on every gateway within a round trip](../tokens/revocation-awaits-poll.md), so a gateway gives the time since it learned of it, in the same
field. For a token of the previous key it gives the time since it loaded the new one. The three SDKs already apply one rule to that field, and are unchanged.

**Cost.** A direct write that crosses the revocation, or begins within its response's delay after it, is `UNAVAILABLE` instead of `UNAUTHENTICATED`. After a rotation, an invalid token costs a second check of its signature.

**Test.** `TestProxysResendIsUncertainIfTheTokenHasEndedSinceTheFirstCopy`, with a real gateway.

## Still open

An overload that outlasts the retries has the same response as a refused first attempt, so no rule in the SDK can tell them apart. The gateway cannot either: it refuses a call unread, and the first copy may
have passed through another one. The error is retryable, and a repetition with the same ID gives the verdict. The expected failure is `TestKnownIssueErrorOfAProxysResendIsUncertain`.

A call can also begin when its token has ended on one gateway but not yet on another: within the difference of their clocks, before a revocation is confirmed, or until each has loaded a new key. A gateway that
restarts with a new key does not know the previous one. Answering an ended token from the stored verdicts would let it probe IDs, and would miss an attempt in flight.

**Failed attempt.** The unary interceptor reported every error of a write that is no verdict as `UNAVAILABLE`. That test then passed, but
`TestRetries`, `TestFailedPollIsNoRejectionOfTheClose`, `TestRefusalByHTTPIsNotRetryable` and `TestUndecodedBatchIsTooLarge` failed. A rejected
token, an untrusted certificate and an oversized batch became retryable, and `OVERLOADED` lost its code. The second of those tests gets the
same code from its server as the expected failure, and requires the opposite result.
