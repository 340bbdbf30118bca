# A close moved away the cash of due debts on an account without a mandate

**Found by** an independent test of other testers' leads. The member's own payment then got `INSUFFICIENT_FUNDS`.

**Cause.** One sum served as both the debts whose cash stays and the debts for which cash is brought. A close pays nothing for such an account, so that sum was 0. Debts newer than the close's first round were left out in the same way.

**Fix.** `moves.Account` has `Due` and `Payable`. The preview gets the difference as `self_paid_amount`.

**Cost** (from the code, not measured). One more amount for each account of a plan, and a field in the preview.

**Tests.** `TestCloseAndPreviewLeaveTheCashOfDebtsWithoutAMandate`, `TestPositionHasTheSpareCashOrTheShortfall`.
