# An operator's hold overtook its post in a Writer

**Found by** an independent test of the clients.

**Symptom.** With a ledger down for 6 s, 60 of 870 holds got `NOT_FOUND`, although each was sent after its post. Their debts were not held.

**Cause.** The gateway takes the party of a hold without a debtor for the debtor. The `Writer`'s [order key](writer-reorders.md) took the
token's subject, which for an operator is no party, so the hold had another key than its obligation's other writes.

**Fix.** The key follows the gateway's rule. A post, amendment, payment or cancellation without a debtor is the subject's, or is refused for an
operator, so their keys were right.

**Cost.** None.

**Tests.** `TestOperatorsHoldWithoutADebtorKeepsItsOrder`, which sends every kind of write, and `TestCreditorsHoldKeepsItsOrder`.
