# A ledger guessed what had become of a lost interval's deposits

**Found by** reading the fixes of [lost payouts](../recovery/lost-payout-was-guessed.md) and [misspelt deposits](misspelt-deposits.md).

**Symptom.** After a restore, an address had deposited 7 under an invalid name and received a lost withdrawal of 5. The ledger took the 5 for a part of the return, listed no overpayment, and paid only 2 more.
A misspelt deposit was credited, even one that was sent while the cluster was down.

**Cause.** The chain has only an address's total. The ledger returned every invalid name as soon as it read it, and credited every valid one until its new incarnation had started.

**Fix.** One rule covers both. If only deposits lie between a deposit and the start of the ledger's incarnation, no lost incarnation has paid it out, so it goes back. Attestors hold trailing deposits until that start, so that one report shows it.
Any other deposit is credited, one with an invalid name under its sender's address. Every lost payout is then an overpayment, which only an operator sets off.

**Cost.** An invalid deposit that was returned in the lost interval needs a `withdrawal request --already-paid`, as a misspelt one did. A lost member's deposit that no payout follows goes back, unless the operator adds the member before the attestors start.

**Test.** `TestLostPayoutIsNoReturnOfAnInvalidDeposit`, `TestUnknownNamesDepositThatNoPayoutFollowsIsReturnedAfterARestore`, `TestDepositsOfALostIntervalReachTheirSenders`.

| Rejected on paper | Reason |
|---|---|
| A total that ends inside a return cannot include it | It finds a withdrawal of 5, but takes one of 10 for the return and a withdrawal of 3. |
| Return what is left in such accounts at `ledger resume` | The ledger does not know which names the operator has added again, and would empty those members' accounts. |

## The account of a misspelt name

**Found by** an independent test of the vault, by reading, and reproduced on real processes. While shard 1 is down, a gateway takes every account's name for a member's, and it kept them afterwards. It then credited each further deposit for that name.
It now reads the members again once the registry answers. That costs one such read after each outage with a look-up. `TestAccountOfAMisspeltDepositIsNoMembersAfterAnOutageOfTheRegistry`.

## Still open

A deposit for an unknown or invalid name stays in its account until an operator withdraws it, if a payout or another incarnation follows it in the lost interval, or its report of 500 events ends before the start.
It may be a lost member's, and have funded that payout. On a ledger that has ever had an accepted loss, this holds for every valid name, because the attestors run on before an operator can add a lost member.
The first fix tested only whether the ledger still awaited its legs, which mostly ends before the chain's finality. An independent test then had a lost member's spent deposit returned
(`TestLostMembersDepositIsCreditedAfterTheCompletionOfAnAcceptedLoss`).
While shard 1 is down, further deposits for the name of such an account are credited too.
