# Cut the maximum circulation by falling thresholds

## Problem

The shortest cycle after each posting clears 91% of the bound on world-trade. The targets are 99% there, 98% of a backlog
of 3 million obligations in 30 s, and 90% of a bound that respects balances when accounts hold a quarter of their debts.

## The bound

Saturate every edge. What stays open must carry each participant's net position from net debtors to net creditors, so the
maximum circulation is the total less a minimum-cost flow with cost 1 on each edge. It is solved by the primal-dual method
with push-relabel, after dropping the edges between strongly connected components: 3-5 s for 3 million edges on a busy
machine. It reproduces the published bounds of both real graphs to the cent.

The bound with balances looked like a linear program, but it is the same flow problem. Give each short account a node of
its own, joined to its participant by one arc with its cash as the capacity and one unlimited arc back. A cycle that passes
straight through an account node is a set-off, and one that passes through the participant uses cash.

## Cutting it into cycles of at most 8 hops

What cannot be cut is a set of cycles that are too long, so the order of cutting decides how much value they hold. On the
generated day with 3 million obligations and 40,000 participants:

| Attempt | Of the bound | Cycles | Legs per discharge |
|---|---|---|---|
| 1. Each edge from the largest down, searching all edges with a filter on size | did not finish in 100 s | | |
| 2. Falling thresholds, only edges above the threshold linked; every equal chain matched first | 96.4% | 1.04 M | 1.99 |
| 3. The same, with no chain matched before its threshold | 99.97% | 2.35 M | about 5 |
| 4. As 3, but the smallest debts, up to 1/5 of the value, matched before the circulation | 97.15% | 1.11 M | 2.17 |
| 5. Up to 1/10 | 99.18% | 1.31 M | 2.70 |
| 6. Up to 1/20 | 99.77% | 1.53 M | 3.22 |
| **Chosen: up to 1/8** (another seed) | 98.83% | 1.24 M | 2.53 |

- Attempt 1 spent its time scanning arcs that the filter rejected, and repeated every failed search at every threshold.
- The guess behind attempt 2 was that a closed chain is free value. It is not: large debts need the small chains' edges as
  short cuts, and without them 206,000 edges with 3% of the value stayed in long cycles. At 8,000 participants the same
  attempt reached 99.7%, so the loss did not show in the small runs used for tuning.
- Thresholds 16 times apart instead of 4 lost 0.3 points and needed 10% more cycles.
- Problems under 100,000 edges match nothing first, since they take seconds anyway. A running finder has always matched
  every chain before it plans a backlog, and clears 96.6% of this day.

With scarce cash, a round spends only the cash that exists at its start, so all its cycles can be in flight together. Its
receipts fund the next round. World-trade:

| Balances | Of the bound with those balances | Against the shortest cycle after each posting |
|---|---|---|
| 25% of the debts | 99.97% | 116.8% |
| 25%, without set-off | 98.08% | |
| 5% | 99.89% | 125.2% |
| None (set-off only) | 93.74% | |

Large plans have since traded exactness of the circulation and their last round for speed; see
[backlog-speed.md](backlog-speed.md).

## A wider cycle is not worth a second search

For a single edge, the finder at first looked on for a cycle that carried the whole debt, then a quarter of it, and so on.
The guess was fewer legs. The code is in commit a0429d3.

| Stream | Shortest | Wide as the debt | 64 times as wide |
|---|---|---|---|
| World-trade | 90.89%, 3.78 legs per discharge, 0.25 s | 90.62%, 3.81, 0.41 s | 91.03%, 3.98, 0.53 s |
| Generated day, 10,000 participants | 96.77%, 1.54, 6.2 s | 96.80%, 1.54, 7.4 s | 96.80%, 1.54, 7.4 s |
| Unrelated debts, 4,000 participants | 85.36%, 6.70, 9.5 s | 85.88%, 6.88, 18.8 s | 85.90%, 6.96, 23.8 s |
| Day on an acyclic backlog | 89.98%, 1.82, 2.8 s | 90.11%, 1.76, 4.6 s | 90.12%, 1.77, 4.7 s |
| Day with 25% funding | 89.14%, 20.6, 3.8 s | 89.23%, 20.6, 5.0 s | 89.25%, 20.7, 5.1 s |

Wide cycles are fewer but longer. Up to twice the CPU time bought half a point at most, so the search was removed.

## Two rules that conflict

"No fundable cycle remains, down to one minor unit" and "never slice a debt into dust" cannot both hold. Three cycles can
pass one cent around for ever, each funding the next, and would need 10^12 cycles for debts of that size. The finder allows
each account 16 cycles that its cash limits to under 1/64 of their smallest debt, and then waits for more cash.

Set-off also makes the search harder than a shortest path: the shortest closed walk may pass through one participant on
two ledgers and not split into fundable cycles. Breadth-first search over (participant, ledger) states detects that case,
and only then are simple paths enumerated. A test compares both with brute force.
