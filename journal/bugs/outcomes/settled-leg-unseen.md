# A settled cycle showed a claimed leg as unseen

**Found by** an independent test on separate machines, under a load of reads.

**Symptom.** `GetCycle` returned `SETTLED` with a leg in the state "the ledger has not seen the leg", and named no ledger, if that ledger took over 1 s to answer.

**Cause.** A ledger without a view got an empty status, which the look-up copied into the shard's final cycle. A refused cycle had the same gap once its shard had retired it.

**Fix.** Each leg of a `SETTLED` cycle is `CLAIMED`, and every look-up names the ledgers that it did not read in `unread_ledgers`.

**Test.** `TestSettledCycleHasAClaimedLegOnAnUnreadLedger` in `internal/settlement/outcome`. The fix costs nothing.
