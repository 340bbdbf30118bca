# A refusal after the last attempt had no reason

**Found by** an independent test of outcomes, on real processes.

**Symptom.** With a `first_timeout` above about 260 times `lock_timeout`, a cycle that a busy agent kept declining was logged as `REFUSED` without a reason.

**Cause.** The driver proposed each [further attempt](agent-locks-ended-legs.md#a-burst-for-a-slower-agent) without a reason, and the shard turns the 256th such proposal into an abort.

**Fix.** Both proposals that follow a silent payer carry `PARTICIPANT_TIMEOUT`. The one for contention had its reason.

**Cost.** Two bytes in the log for each such attempt.

**Test.** `TestRefusalAfterTheLastAttemptHasAReason`.
