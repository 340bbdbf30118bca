# Writes with a debt's ID missed a part of it after an accepted loss

**Found** by an independent test of accepted losses, just after writes were first redirected to `ID.rest`.

- A token without `funds` raised an urgent remainder, and one operator widened its confirmation. The guards had looked up the closed original.
- A repeated reduction below the paid part cancelled the remainder, so the repeated raise after it failed and the debt was lost.
- If the restored part was still open, because its cycle was undone, a cancellation missed the remainder, which was then paid.
- A remainder that a raise had opened lacked its debt's urgency, deadline, reference and confirmation.

**Cause.** Each write and each guard decided by itself which of the two debts an ID named.

**Fix.** `listDebtParts` is the only resolution, for guards too, and the ID names the sum of the parts. A total below the paid part gets `AMOUNT_COMMITTED`, as for any debt.
An equal one closes the remainder, and a later raise opens another. The ledger stores a debt's terms when a lost leg closes it.

Reopening the debt under its own ID would need no parts. It was not built, because statements, event consumers and the audit rely on a closed debt staying closed.

**Cost.** One record in history for each debt of the copy that a lost leg closes. After `history_retention`, a raise opens a remainder without the terms.

**Tests.** `TestGuardsApplyToTheRemainderOfADebt`, `TestRepeatedReductionDoesNotLoseTheLaterRaise`, `TestWritesApplyToBothOpenPartsOfARestoredDebt`, `TestRepeatedRaiseKeepsTheTermsOfItsDebt`.
