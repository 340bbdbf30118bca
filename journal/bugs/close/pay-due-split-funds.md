# `--pay-due` spent its limit of payments on split funds

**Found by** an independent test of [the previous fix](pay-due-pass-limit.md), which caused it.

**Symptom.** A member with 1,000 owed 200 debts of 50 to 20 suppliers, whose chain of debts led back to it. It closed with its funds,
and 29 debts stayed unpaid. Six consecutive cycles of 20 times the funds stayed partly unpaid too, also before that fix.

**Cause.** In a FIFO queue, funds at different positions of a cycle advance together and never merge, so a supplier used its 16 payments
on amounts of 50. A cycle of over 16 rounds also needed a further plan before the funds reached the next cycle.

**Fix.** After one topological pass, the debtor with the largest free funds pays first, so these collect the other funds on their cycle.
A debtor starts with 64 payments. Each plan ends with the original 16 passes in posting order. Payments are monotone, so without
concurrent writes a plan pays at least as much of each debt as the original planner did.

A model of four plans left a debt funded in this many of 5,000 generated graphs:

| Order | 16 payments at first | 64 payments at first |
|---|---|---|
| FIFO | 1,912 | 605 |
| Repeated topological passes | 1,071 | 277 |
| Passes, each sorted by the oldest unpaid debts | 1,089 | 277 |
| Largest funds first (chosen, for the fewest payments) | 895 | 278 |

273 of the last column are consecutive cycles with a fraction of the funds in each, which is the [open limit](pay-due-pass-limit.md#what-remained-in-version-6).
On 20,000 graphs, the FIFO planner paid less of some debt than the original one in 2,038, and this planner in none.

**Cost.** A plan can have 64 more payments for each debtor. Planning a million debts took 5.7 s instead of 2.6 s, in one run on a busy machine.
No replicated rule changes.

**Test.** `TestCloseMatchesUnlimitedPassesOnGeneratedCycles`.
