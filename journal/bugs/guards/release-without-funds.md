# A token without `funds` triggered an urgent payment

**Found by** an independent test of the money rules.

**Symptom.** A `read,post` token released the hold of an urgent debt, which the ledger paid at once from the cash reserve.

**Cause.** Only the amendment checked the permission.

**Fix.** The table's column `urgency` covers both. A creditor still releases its own hold with `post`.

**Cost** (from the code, not measured). A token that releases such a hold now needs `funds`.

**Test.** `TestTokenWithoutFundsTriggersNoPayment`.
