# Imports that could not finish

**Found by** an independent test of the clients, and an independent test of the vault and imports.

**Symptom.** With `--add-members`, a look-alike name used up its bank reference. Behind nginx, checks exceeded the body limit. An import gave up at the daily quota.

**Cause.** New names were not compared with the members. Checks had a fixed size. `RATE_LIMITED` did not count as an answer.

**Fix.** The names are compared before any write, a check halves its batch, and that answer resets the stall timer.

**Cost** (from the code, not measured). Further calls for a check whose batch is halved.

**Test.** `approval.txtar`, `TestCheckHalvesABatchThatIsTooLarge`, `TestRateLimitCountsAsAnAnswer`.
