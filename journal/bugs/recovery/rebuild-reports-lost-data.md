# A rebuild without a loss advised `accept-loss`

**Found** by an independent test of rebuilds.

**Symptom.** While two replicas were still loading the log archive's copy, the third reported that the group had lost data, for 7 s with a small ledger.

**Cause.** A replica hid the loss only while it needed a copy itself.

**Fix.** One with a proven copy polls its peers. It reports a rebuild until 10 s after its own start, or after the last sign that a peer with a shorter log was loading.

**Cost.** A real loss beside a proven copy is reported up to 10 s later.

**Test.** `TestRebuildAtDifferentSpeedsReportsNoLoss`.
