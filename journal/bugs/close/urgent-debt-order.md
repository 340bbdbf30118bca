# A routine debt took an urgent debt's funds

**Found by** independent tests of the money rules and of the limits.

**Symptom.** A cycle set off an older invoice in place of an urgent debt to the same creditor. At a value date, an invoice was paid 20 ms after midnight while the urgent debt of that date
still waited behind 30,000 others. Both urgent debts missed their deadlines.

**Cause.** Only the payment rounds ordered debts by rank. A pair's trees and the rows of deferred debts used the sequence.
Reading the code showed a third case: a queued leg got released funds before the entry's intraday round.

**Fix.** All use `debts.ComputeRank` from version 8 on, and a leg waits while a round is about to spend its payer's funds on an urgent debt. The first entry of that version reorders the pairs.
The audit checks the order for the ledger's own payments and for found cycles.

**Rejected.** Letting the rounds wait for the whole release delays urgent debts by many seconds, and leaves the cycles. Keeping urgent debts in memory gives up the bound on future debts.

**Cost.** An urgent post can now lower its pair's nettable amount, so it invalidates that pair's probes.

**Debts from before the upgrade** kept their rows in the order of their sequence, which a review of that fix found. No index has the urgent ones, so a ledger that
has ever had one scans its deferred debts once, at 80,000 a second, and defers the urgent ones again. A value date's release waits until the scan has passed that date,
which the leader then drives at four times the pace of a release. Scanning within the upgrade's entry would stop a ledger of 150 million debts for minutes.

**Tests.** `TestUrgentDebtFromBeforeTheUpgradeIsReleasedFirst`, `debt_order_test.go` in `internal/settlement/ledger`, and `TestRoutineDebtIsNotPaidBeforeUrgentOne`.

## Still open

If a value date starts while that scan is within it, the urgent debts that it finds from then on are due at once, ahead of the older ones that it has deferred again. An independent test of the scan found that.

Deferring those again too gave the right order, but released debts twice: a row with a past due time moves the release back to the start of its date, and released rows are not deleted.
It was reverted. Before the scan, routine debts overtook every such urgent one, so the scan stays.
