# A late payment hid a missed deadline

**Found by** an independent test of the limits.

**Symptom.** With 200,000 debts of one deadline, 200 more that were paid 0.4 s after it never got `DEADLINE_MISSED`.

**Cause.** An entry marks at most 20,000 debts, and no payment marked its own.

**Fix.** From version 8 on, each command, round and claim first marks its debts. The audit checks it. Removing the limit would stall a ledger for seconds.

**Cost.** While such a backlog lasts, a claim waits for its partition's workers.

**Tests.** `TestLatePaymentRecordsMissedDeadlineBehindBacklog` and `TestLateChangeFollowsMissedDeadline`.
