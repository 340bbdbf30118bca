# An explanation denies a cycle during an outage

**Found by** an independent test of explanations, on real processes.

**Symptom.** `explain` says `NO_CYCLE` if the finder has restarted while a ledger of the cycle is down.

**Cause**, from reading. `Explain` does not check that every ledger of the currency is loaded.

**Open.** It has neither a fix nor a test yet.
