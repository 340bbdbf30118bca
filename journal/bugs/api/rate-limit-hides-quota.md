# An import's rate limit hid its daily quota

**Found by** an independent test of the clients, which tried the [earlier fix](../imports/import-hides-quota.md).

**Symptom.** An import printed that it exceeded `participant_rate_limit`, and named `participant_id_limit` only in its final error.

**Cause.** It printed one cause of a retry for each code, and both limits are `RATE_LIMITED`.

**Fix.** It prints one for each kind of message. Names, numbers and durations are ignored in the comparison, so the output stays short.

**Cost.** None.

**Test.** `TestImportPrintsEachKindOfRetryCauseOnce`.
