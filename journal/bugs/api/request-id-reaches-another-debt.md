# A repeated command paid another supplier

**Found by** an independent test of the command line.

**Symptom.** `obligation pay 1001 --request-id R`, repeated after the first debt had expired from history, paid another
supplier's invoice 1001 on another ledger.

**Cause.** The command found the ledger and the debtor anew among the retained debts, but a request ID is unique only for one
ledger and debtor. `cancel`, `amend`, `hold` and `release` shared the look-up.

**Fix.** With `--request-id`, the look-up must also exclude expired debts (`obligation_key.go`). For a known debtor,
`CheckObligations` shows whether it has used the ID on another ledger. Used IDs are hashed with their debtor, so without one the
command is refused once any history has expired. So is a creditor's hold. The advice to repeat names all three flags.

A first attempt always required `--debtor` of operators. That broke documented commands on clusters where no mistake is possible.
An independent test of the fix then found that a creditor's hold was refused even with `--debtor` (`creditor_hold.txtar`).

**Cost.** Up to one more read for each ledger. Some commands need `--debtor` now.

**Test.** `TestRequestIDCannotReachAnotherDebt`.
