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
The first 10 rounds move cash only to the ledgers on which even all receipts would not suffice. Later ones also serve the remaining debts, whose payment those receipts may be waiting for.

**A close ends.** It moves cash only for the debts that were posted before its first round. It stops after 100 rounds, or after a minute in which no move has settled.
A few cents can turn a large cycle of debts across ledgers indefinitely: one run used all of 150 rounds and 173 s on that. So after 20 rounds a close skips a swap that covers less than a tenth of each member's shortfall.

**During the day** the same plan runs once a second for the accounts with `always`, and less often while reading the debts takes over 100 ms.

**A repeated request** may choose another provider. So the shard keeps a second used ID with a digest of the request's fields alone, which repeats the verdict after the history has expired.
Gateways [mark and compare](../bugs/moves/repeated-move-conflicts.md) a move by that digest too.

**The audit** recomputes each provider's sum from the legs. An account's event does not say whether an equal limit was set again, so it then keeps the lower of the sum and 0. It can miss an excess, but reports no false one.

## The preview and the advice

Both left the moves out, so they showed a shortfall that the close would pay.

| Option for the preview | Verdict |
|---|---|
| Subtract each member's spare cash from its shortfall | Most spare cash is received in a later round. Not built |
| Repeat each ledger's preview with the moved funds | A scan of every debt for each of about 40 rounds. Not built |
| **Each ledger returns what its own funds leave unpaid, and the gateway runs the rounds** | Chosen. It uses the close's planner and payments, and gave the close's exact unpaid counts and amounts for 600 random debts |

On a tiered day of about 300,000 debts (seed 4129, 14 ledgers, no finder), each member deposited its net debit and one provider a thirtieth of their sum. Without the opt-in, the preview left 99,753 debts unpaid.
With it, the preview took 2.8 s and left 8,498. The close then took 34 s, and had the same unpaid count and amount on every ledger. Only the split of the payments into cash and set-offs differed.

`BenchmarkMoves` has 40,000 members on 14 ledgers with 349,883 such debts, and took 5.3 s in one run on a busy machine. Above 500,000 debts or 200,000 accounts, a ledger's answer says that it omits its moves.

The advice keeps `deposit`, which needs nobody else, and adds `movable`: the planner's result for that member and the providers alone. Lowering `deposit` would have made it depend on who uses the providers first.

## Measurements

The day above has 40,000 members on 14 ledgers. Each deposits its net debit, divided among its ledgers, and one provider has equal cash on every ledger.

On a cluster with one replica a group, on 4 shared cores, all cash was 1.099 times the bound. The close left 37 debts unpaid, under 0.0005% of the posted value, against 13.7% before.
Its moves took 50 rounds, 129,417 swaps and 66 s. No ledger used more than 53% of the provider's cash in the end.
With seed 58 instead of 7, 33 debts or 0.00008% stayed unpaid, after 25 rounds, 132,089 swaps and 30 s.

The planner alone, with the close's payments and no cycles, gave these shares of unpaid value:

| Provider's cash / bound | Every debt from the first round | First 10 rounds net of receipts |
|---|---|---|
| 0 | 1.08% | |
| 1% | 0.68% | |
| 3% | 0.27% | 0.38% |
| 6% | 0.031% | 0.00007% |
| 9.9% | 0.0002% | |

Skipping small moves by the member's spare cash failed where the provider was the limit, so the rule compares the swap's amount.
