# A restored ledger could be retired, and a retired one announced its resumption

**Found by** independent tests of the money rules and of the vault.

**Symptom.** A ledger that was restored to before its deposits looked empty and was retired, so it refused their repetition for good; with a vault, later deposits stayed locked. `PauseLedger` on a retired ledger emitted `paused=false`.

**Cause.** `retireLedger` ignored the suspension, and `changePause` the retirement.

**Fix.** The retirement has the guard `recovery`. A retired ledger emits no further event of a pause.

**Cost** (from the code, not measured). A restored ledger must be resumed before its retirement.

**Test.** `TestEachGuardAppliesAsItsCellSays`, `TestRetiredLedgerAnnouncesNoResumption`.
