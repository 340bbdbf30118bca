# A paying close cut a ledger off without paying

**Found by** an independent test of the money rules.

**Symptom.** Ledger 1 failed just after it had logged `BEGUN`, and later started before another ledger. Its day was final with 100 funded debts unpaid, and no payment.

**Cause.** A cut-off paid only after a closer had set `pays_at_cut_off`. The path that completes cut-offs with a partial calendar never set it.

**Fix.** That path skips a paying day that lacks the flag. From version 8 on, a cut-off also pays unless its command has `skips_payments`.

**Cost.** Such a ledger closes up to 5 s later.

**Test.** `TestLedgerThatFailedAfterBeginningPaysBeforeItsCutOff`.
