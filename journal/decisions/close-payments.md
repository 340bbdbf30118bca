# The close pays inside the ledger

## Problem

Up to version 6, a gateway read a ledger's open debts and accounts in pages, planned direct payments, and sent them as lists. Every plan was
outdated when it applied. Four rounds of fixes added limits, repeated plans and a search inside the ledger, and three wrong answers remained
([limits](../bugs/close/pay-due-pass-limit.md), [order](../bugs/close/pay-due-released-debt.md)). Nine equal debts in a cycle were never paid without
cash, because the finder stops at eight hops and a direct payment needs funds.

## Design

**The algorithm** (`settlement/clearing`) points each debtor to its oldest payable debt. A pass follows the pointers from the pending accounts,
sets off each cycle by its smallest debt, and then moves funds down the remaining forest, each debtor before its creditor. It ends at the greatest
payments that keep each debtor's order and overdraw nobody: any further payments would be a circulation whose members all pay their oldest debt,
which is a cycle of pointers. The test compares it with an independent method that starts from all debts paid and withdraws payments.

**A round** runs passes in memory until it has touched 20,000 debts, and returns only the sums: at most one set-off and one cash payment for each
debt. Cash that has circulated during the round cannot be booked as a sum, so its cycles become set-offs, and the rest is sorted topologically.

**The state between rounds** is one bit for each account. Any change of an account's funds, controls or debts sets it. The snapshot has the bits.

**The index** is a heap of nettable debts for each debtor. It exists only during a close, is built from the pairs in bounded steps, and is a cache:
a restarted replica rebuilds it and computes the same payments. Outside a close, a post or a leg pays for one test of a nil pointer.

**A gateway requests each round**, and the round runs at the end of that entry. The cut-off is the end of the first such entry that leaves no pending
account. A round's limit grows with the posts since the previous one, and by its initial value every 64 rounds, so arrivals cannot postpone it for ever.

**A set-off is a `TransferEvent` with `set_off`,** followed by the usual PAID event. A client that does not know the flag still has the right balances after each batch.

## Options

| Option | Result |
|---|---|
| One record for each step, as in the first prototype | A million random debts with low funds need 13 million payments and 41 million set-off updates. |
| Start only from funded accounts, as that prototype does | A cycle without any cash stays unpaid. |
| Move funds along one path at a time | A chain of n funded accounts takes up to n²/2 steps. The topological pass takes n. |
| Plan everything over many entries, and book once | It gives the last column below, but the plan is outdated again, and a set-off of a million debts is not atomic in a short entry. |
| A permanent tree of debts for each debtor | Each post and leg would pay further cache misses for something that is used once a day. Not built. |
| A round in every entry while the day is BEGUN | The ledger would pay continuously while a close waits for another ledger, and a busy one would spend all its time on rounds. |
| A new `ObligationAction` for set-offs | A statement entry needs both balances, and existing clients would see a settled amount without a payment. |
| Also set off cycles of debts that are not their debtors' oldest | It would lower the unpaid amount further, but break the documented order, and make the result depend on the order of the search. Not built. |
| Keep a planner for ledgers that still log version 6 | It keeps the wrong answers and the code. The close is refused instead, or waits, until the upgrade is finished. |

## Measured

A million debts with a median of 10,000 among 40,000 uniformly random accounts, of which half have funds. That is the worst shape, because its cycles are
hundreds of hops long. Single runs on four cores of a busy 32-core AMD EPYC machine. `BenchmarkRounds` gives the records by the limit of a round:

| Funds, at most | 10,000 | 20,000 | 50,000 | 100,000 | No limit |
|---|---|---|---|---|---|
| 0 | 567,000 | 312,000 | 160,000 | 125,000 | 103,000 |
| 400 | 2,011,000 | 1,271,000 | 608,000 | 418,000 | 286,000 |
| 120,000 | 1,640,000 | 1,426,000 | 1,251,000 | 1,146,000 | 791,000 |
| 4,000,000 | 1,513,000 | 1,268,000 | 1,132,000 | 1,090,000 | 961,000 |

So the low-funds case books 1.3 million records instead of 54 million. A limit of 20,000 keeps an entry near 100 ms. `BenchmarkClosePayments` includes the
index, the journal and the used IDs:

| Funds, at most | Time | Rounds | Median round | Longest round |
|---|---|---|---|---|
| 0 | 1.9 s | 22 | 85 ms | 132 ms |
| 400 | 6.1 s | 55 | 113 ms | 157 ms |
| 120,000 | 7.6 s | 67 | 111 ms | 288 ms |
| 4,000,000 | 5.4 s | 66 | 82 ms | 164 ms |

I had guessed 1.5 µs for booking a payment. It takes about 2 µs, and reading the debts as much again; both are cache misses without prefetching.
Each round also costs one commit delay.

**What an independent test found.** A round lists its set-offs in the order in which it first touches them, so an account could receive over 2^63 before it paid, and the
running balance of its day statement wrapped. I found no single order of a circulation that bounds every account's sums, so each statement interleaves its own, and
`day verify` now detects an overflow.

## Cost

The index takes 24 bytes for each due debt during a close. One path or cycle, and the index of one debtor, are never split, so an entry can exceed its limit by
that. The payments' request IDs are no longer stored as used IDs, so the audit keeps them apart from their payers' own. The rules of version 6 stay for stored logs.
