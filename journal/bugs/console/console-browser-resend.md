# The console reported an applied payment as refused after the browser's resend

**Found by** an independent test of the console.

**Symptom.** A gateway was killed after a payment had applied. The console said "refused" and dropped the request ID, so
paying again debited twice.

**Cause.** Chromium resends a POST inside one `fetch` when its connection closes. The resend got `RATE_LIMITED` or
`UNAUTHENTICATED`, and `executeWrite` took every definite error of the first `fetch` for a refusal.

**Fix.** Only `isVerdict` ends a payment, hold, value date or fault as refused. An exception for `PAYMENTS_SUSPENDED` was
rejected: the ledger does not store that answer, so a delayed copy can apply after the operator resumes it.

**Cost.** A rate-limited or suspended payment is repeated for up to 2 minutes, with its cause shown, instead of being refused
at once.

**Test.** `TestErrorOfTheFirstFetchIsNoRefusal`.
