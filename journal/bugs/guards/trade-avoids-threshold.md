# One operator moved or cancelled any amount through a trade

**Found by** two independent tests of the money rules.

**Symptom.** With a threshold only on a trade's second ledger, one operator posted both sides of 0.01 against 1,000,000.00. With a threshold on both, one operator cancelled a matched trade for both parties. A token without `funds` took a cancellation back, and so let a trade settle.

**Cause.** Only the ledger that keeps a trade sees its writes, and it did not look at cancellations.

**Fix.** A gateway reads the second ledger's threshold before an operator's post or cancellation, and sets `needs_approval`. A cancellation counts like a post. Taking one back needs `funds`.

**Cost.** An operator's trade writes take one more read for each message, and are `UNAVAILABLE` while the second ledger is down. Members' own writes are unchanged. Copying each threshold to the lower ledgers would avoid the read, but a copy can be stale, and stored thresholds would need a migration.

**Test.** `TestThresholdOfATradesSecondLedgerApplies`, `TestTokenWithoutFundsTriggersNoPayment`.
