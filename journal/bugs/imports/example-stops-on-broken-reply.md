# The Python example stopped at a reply without a verdict

**Found** while writing the test of its retry, which an independent test of the clients had asked for.

**Symptom.** An HTTP 504 whose body was not JSON, as from a proxy, ended the example with a traceback after some debts may have been posted.
A response that was cut short had no handler either.

**Cause.** Every error body was parsed as JSON, and the read of a response was outside the retry.

**Fix.** HTTP 502, 503 and 504 are retried whatever their body, and so is a failed read.

**Cost.** None.

**Test.** `TestExampleRetriesACallWithoutAVerdict`.
