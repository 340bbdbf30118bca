# The runbook ended with a member that had paid without being paid

**Found by** independent tests of the recovery guide, and by the drill that followed them.

| Symptom | Cause | Fix and test |
|---|---|---|
| The transfer that had funded a leg got `PAYMENTS_SUSPENDED` because the leg waited. | Only deposits were admitted. | [Funding payments](../../decisions/completion-of-lost-legs.md#legs-that-wait-version-8) are. `TestMembersRepeatOnlyThePaymentsThatFundAWaitingLeg` |
| After a lost release or amendment, the completion ended without a funded leg. | The copy's debt refused it, and the command took that for final. | The leg ignores holds and dates, and raises the debt. Every split cycle keeps the ledger waiting. `TestOutdatedDebtDoesNotRefuseALostLeg` |
| A close that had begun in the copy refused the next day's legs (from reading). | The same. | `TestLostLegOfALaterDayIsCompletedWhileTheCopysCloseHasBegun` |
| An added ledger that continued empty refused every write. | A gateway copied its controls once in its lifetime, and the command ignored the retryable refusals. | Gateways keep checking, and the command waits. `TestAddedLedgerThatContinuesEmptyInheritsItsControlsAgain` |
| `ledger resume`, the last of the vault's steps, gave up the legs. | One command ended three states. | Only `complete-legs --abandon` does. `TestBackedLedgerAdmitsTheTransferThatFundsALostLeg` |
| A repeated cancellation missed `ID.rest`, which was then paid. | Only posts were redirected. | Every write is. `TestRepeatedWritesApplyToTheRemainderOfARestoredDebt` |
| With the shard lost too, consecutive legs and a client's leg with several debts were only listed. | No group knows their parties or debts. | A search, and `--submission`. `TestConsecutiveLegsThatTheirShardHasLostTooAreCompleted`, `TestClientsLegWithSeveralDebtsIsCompletedFromItsSubmission` |

**Cost.** `accept-loss --without` now waits for lost posts too. Each gateway reads each added ledger's status once a second. After a loss, a change of a debt reads one more used ID.
