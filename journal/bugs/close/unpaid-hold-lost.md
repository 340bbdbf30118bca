# A final statement showed a held debt as not held

**Found by** an independent test of the core under load.

**Symptom.** A payment of the next day settled a held debt between the cut-off and the building of the statements. Its unpaid row had
`is_held=false` in both parties' statements and in the archive, although the hold was never released. The amounts were right.

**Cause.** The open state no longer has such a debt, so `selectUnpaidDebts` rebuilds its row from the record that closed it. It did not
copy the holds.

**Fix.** It copies them. The record of a direct payment and that of a leg both have them.

**Cost.** None. Statements that are already final keep the wrong flag.

**Test.** `TestDebtSettledByLaterDayKeepsItsHold` in `internal/settlement/closing`.
