# `--pay-due` did not merge the funds on parallel paths

**Found by** an independent test of [the previous fix](pay-due-split-funds.md), which caused it.

**Symptom.** A buyer owed 30 to 60 times its funds to 30 suppliers. They all owed one wholesaler, from which a chain of debts, posted in
reverse order, led back to the buyer. Up to 945 debts stayed unpaid.

**Cause.** The largest receipt of a supplier stayed the heap's maximum, circulated alone and used the wholesaler's 64 payments.
A pass in posting order then advanced the other funds by only one debt of the chain.

**Fix.** 16 passes in topological order, which ignore the debtors' limits, precede the passes in posting order. Payments are monotone,
so a plan pays no less of any debt than before.

**Cost.** A plan can have 16 more partial payments for each debtor. No replicated rule changes. The [limit](pay-due-pass-limit.md#what-remained-in-version-6)
remains, and no ratio of debts to funds is proven to stay within it.

**Test.** `TestCloseMatchesUnlimitedPassesOnParallelSuppliers`.
