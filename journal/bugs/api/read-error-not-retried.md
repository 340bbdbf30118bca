# A transient read error ended a query

**Found by** a review of how the code uses its libraries.

**Symptom.** A query or stream whose read failed with an error such as `ETIMEDOUT` was not retried.

**Cause.** gRPC gives a handler's plain error the code `Unknown`, which the group's client takes for permanent.

**Fix.** The error of a system call is sent as `Unavailable`. Other plain errors, such as a record that does not decode, would
repeat, and stay permanent.

**Test.** `TestQueryIsRetriedOnlyAfterATransientError`.
