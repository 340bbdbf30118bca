# After a restore, a backed ledger guessed which request a lost payout was

**Found by** an independent test of the vault.

**Symptom.** Another member's new withdrawal was confirmed and never paid, a returned deposit stayed in the vault, and a member's repetition was paid twice. The audit passed.
A cluster to which the operator returned after an abandoned restore could never resume.

**Cause.** Any order to an overpaid address was set off against the overpayment. A ledger that another had fenced kept an incarnation ID that the vault never starts twice.

**Fix.** Only [an operator's statement](../../decisions/vault.md#which-request-a-lost-payout-was) sets a payout off, also on a ledger without a vault. A fenced ledger takes a new ID, and awaits an operator.

**Tests.** `TestOnlyAnOperatorsStatementSetsOffALostPayout`, `TestReturnedDepositIsNotSetOffAgainstALostPayout`, `TestLedgerThatAnotherClusterHasFencedTakesANewIncarnation`, `TestOperatorRecordsTheBanksPayoutsBeforeMembersCanSpend`.

**Cost.** The operator must learn each lost withdrawal's request ID. Two clusters that both have attestors of one vault now fence each other in turn.
