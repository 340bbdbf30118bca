# Moving cash between ledgers

## Problem

On a tiered day of 3 million debts, the members' net debits are 23.3% of the posted value. With exactly that deposited, the close left 13.7% unpaid, because
each ledger's cash paid only that ledger's debts. Paying everything took 34.1%, or 1.46 times the bound.

## Design

No ledger's total may change, so cash that leaves a ledger needs an equal amount that arrives. **A move is a ring**: each participant pays one amount on the ledger where it has
spare cash, to the participant that needs cash there. That is an ordinary swap of 2 to 8 [cash legs](cash-legs.md).

**Why providers need little.** The needs are a flow between 14 ledgers. Its circulation needs no provider at all, so the planner takes rings of members first, the shortest first.
What remains is acyclic, and a provider closes each path with one payment at its end. Its cash therefore covers only each ledger's net inflow, and comes back
when a later round flows the other way.

**Why it takes rounds.** A member's spare cash is mostly what it has just received. So a close alternates payments on every ledger with one round of moves, until the plan is empty.
Spare cash goes first to the ledgers on which even all receipts would not suffice, and then to the remaining debts, whose payment those receipts may be waiting for.

**A close ends.** It moves cash only for the debts that were posted before its first round. It stops after 150 rounds, or after a minute in which no move has settled.

**During the day** the same plan runs once a second for the accounts with `always`, and less often while reading the debts takes over 100 ms.
