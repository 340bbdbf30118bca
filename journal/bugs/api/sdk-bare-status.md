# A proxy's bare `invalid_argument` was a verdict

**Found by** an independent test of [the fix for hidden resends](sdk-hidden-resend.md).

**Symptom.** A mock proxy forwarded a transfer and responded with that status. The transfer applied, and the command printed
`INVALID_ARGUMENT` without its random request ID.

**Cause.** `DecodeError` mapped the status to a verdict, and the SDK exempted only `unimplemented`.

**Fix.** No status without an `Error` detail is a verdict. Both are `INTERNAL`, which keeps the message and is not retried.
A gateway sends the bare status for a batch of over 100,000 items, for which the SDK reports `BATCH_TOO_LARGE` with the count.

**Cost.** Any other message that a gateway cannot decode is `INTERNAL` in the SDK.

**Test.** `TestStatusWithoutDetailIsNoVerdict` and `TestUndecodedBatchIsTooLarge`.
