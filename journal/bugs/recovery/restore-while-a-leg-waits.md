# A restored ledger with a waiting leg could neither be funded nor resumed

**Found** by an independent test of restores. The restore refused the lost deposit until the resumption, which waited for the leg. Transfers to the leg's payer were applied meanwhile.

**Cause.** The list of waiting legs survived the restore, and admitted transfers but no deposits.

**Fix.** A restore drops the list. Once `complete-legs` has sent it again, the ledger also admits a deposit for a payer that lacks awaited funds.

**Cost** (from the code, not measured). `complete-legs` must run again after such a restore.

**Test.** `TestRestoredLedgerAdmitsFundsOnlyAfterItsWaitingLegsAreListedAgain`.
