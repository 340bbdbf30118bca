# Forward-dated debts of one ledger stopped every ledger

**Found** by an independent test of the fix for shortages.

**Symptom.** With 3 GiB available, 1.4 million debts over 300 value dates made an empty ledger refuse a due debt.

**Cause.** The estimate counted all deferred debts as due at once, and the gateway treated that future need like a present shortage.

**Fix.** From version 8, a ledger counts its deferred debts by day, in its snapshot, and reports the need of the busiest day. A future shortage has its own flag in the batch.
The gateway sets it only for a ledger that needs more than an equal share of a machine's spare memory. That ledger refuses only debts that are not due, for days with at least half the count of the busiest.

**Not chosen.** Counting only the next few dates would accept more for a distant date than memory can hold, and notice when no refusal helps. Rebuilding the counts at each start would scan up to 150 million rows.

**Tests.** `TestEstimateOfAReleaseFollowsTheDayWithTheMostDebts`, `TestFutureShortageRefusesOnlyDebtsForTheDaysWithTheMostDebts`, `TestFutureShortageSparesOtherLedgersAndYieldsToAPresentOne`.

**Cost.** 16 KiB in a replica with deferred debts, and about 4 KiB in its snapshot. A batch with the flag gives the finders no hints. The time was not measured.
The estimate assumes that a day's debts close before the next days' arrive. Those that stay open count as present memory, which refuses new debts but no release.
Debts that version 7 deferred are not counted, and an amendment may still move a debt to the busiest day.

## The size of a debt after a restart

An independent test of shortages restarted a ledger with 150,000 short debts, and posted one long one. The ledger then refused short debts for that date.
The estimate used the mean size of the debts that the process had added, so it could also miss a true shortage after a restart.
The snapshot now has the total size of the counted debts, and a removal subtracts its own. That costs one field and two additions for each debt, which is nothing measurable.
`TestEstimateOfAReleaseFollowsThePresentDebts` shows it.
