# The console showed a trade's second amount in the wrong currency

**Found by** an independent test of the console's results of approvals.

**Symptom.** An approved post of a trade conflicted with the counterparty's terms, and the failure showed 149,000 JPY as 1,490.00 USD.

**Cause.** `formatApiMessage` formatted every amount with the approval's ledger, although a trade has two.

**Fix.** `pay_amount` and `receive_amount` use the message's `pay_ledger` and `receive_ledger`.

**Cost.** None.

**Test.** `TestFailedApprovalShowsEachAmountOfATradeInItsCurrency`.
