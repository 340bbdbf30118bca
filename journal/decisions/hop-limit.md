# Plan and bound with the hop limit

## Problem

`cervane net` cut the maximum circulation into cycles, and so ignored the limit of 8 hops until the last step.

1. Nine complete layers of 100 firms (90,000 debts, every cycle of 9 hops) took 49 s to find nothing. Each edge had its own
   failed search, over most of the graph.
2. Sparse graphs cleared 26% to 97% of the circulation, and nothing told how much of the gap any plan could close.

Times are from a shared 32-core machine at a load average of 20 to 85, on 6 cores unless stated. "Before" is 8d055e4.

## Failed searches: a bit-parallel filter

One breadth-first search carries 256 sources as bits, and proves for all their incoming edges at once that they lie on no
short cycle. On a graph with cheap searches it would cost more than it saves, so it runs on credit: 1/16 of the work of
failed searches, plus half a search for each edge that it excludes. That also covers a short cut that makes every edge
useful until it is paid off.

| Layers, planning time | Before (2 cores) | Filter | And the early end below |
|---|---|---|---|
| 9 x 100, complete | 48.4 s | 1.0 s | 0.5-0.6 s; the whole command 0.7-0.9 s |
| The same with 50 edges that close short cycles | 47.4 s | 1.0 s | 0.7-0.8 s |
| 9 x 1,000, degree 10 | 6.5 s | 2.0 s | 0.8-0.9 s |
| 9 x 10,000, degree 10 (900,000 debts) | not run | 32.9 s | 17.1 s |

The last column has two changes. The packing solver ends after a round without new columns (13.5 s to 3.8 s in the last
row), and the filter stops at firms whose incoming edges are all excluded (19.4 s to 13.3 s for the rest). The last row is
still five times its reading time: the filter is quadratic, with a small constant. A test of the graph's period would be
linear, but one short cycle defeats it, so it was not built.

## Value: solve the linear program

Each cycle of at most 8 hops is a variable, and each edge a constraint. The solver generates columns:

- Coordinate ascent on an augmented Lagrangian adjusts the amounts. Each edge's penalty is relative to its capacity, so
  amounts over six orders of magnitude need no scaling.
- A bidirectional Bellman-Ford search finds cycles whose prices sum to less than their hop count. Firms are ordered by
  degree, and a cycle is searched only from its first firm, so few searches cross a hub.
- Each round searches the widest 1/8, 1/4, 1/2 and then all of the edges.
- For the bound, integer prices are raised, on each violated cycle's narrowest edge, until a complete search finds no
  violation. They are then feasible for the dual, whatever the solver's convergence. A test checks them by brute force.

| Graph | Of the circulation, before | After | Of the hop-limited bound | Command, before and after |
|---|---|---|---|---|
| `sparse`, 300,000 debts, 100,000 firms | 89.70% | 90.68% | 99.84% | 10.0-11.9 s, 13.0-15.0 s |
| `sparse`, 1 million debts, 400,000 firms | 96.94% | 97.20% | 99.10% | 42 s, 47 s |
| `sparse`, 3 million debts, 400,000 firms | 93.38% | 96.28% | no tighter bound | 115 s, 237 s |
| Random, 50,000 debts, degree 5 | 26.00% | 31.55% | 99.74% | 1.5-1.6 s, 1.6-1.8 s |
| Random, 200,000 debts, degree 10 | 47.70% | 67.83% | 99.54% | 6 s (4 cores), 11 s |
| Random, degree 20 | 76.74% | 97.58% | 98.95% | 6 s, 27 s |
| Random, degree 40 | 93.97% | 99.88% | not needed | 4 s, 18 s |
| ethereum-2017 | 26.05% | 26.61% | 99.76% | 0.2-0.4 s, 0.3-0.4 s |
| World-trade | 100.00% | 100.00% | solver not run | 0.2-0.3 s, 0.3 s |
| `tiered`, 5 s | 99.91% | 99.91% | solver not run | 10 s, 8.5 s |
| Generated day, 3 million debts | 98.82% | 98.82% | solver not run | 36.6 s and 1.40 GiB, 34.2 s and 0.95 GiB |

Ranges are three alternate runs; the rest are single runs. The aim was 92% of the circulation on sparse graphs. On the first
row no plan can pass 90.83%, so the guess that the gap came from poor cutting was wrong there, and right on random graphs.

The value costs legs (37% more at degree 20, 87% at degree 40), and up to 21% of the fully discharged obligations.

## Attempts

On three graphs of 40,000 to 50,000 debts unless stated.

| Attempt | Effect | Kept |
|---|---|---|
| Penalty 1, 2 or 4 | Value within 0.3%, best at 4; the bound is tightest at 2 to 4 | 3 |
| No warm start from the cut circulation | Value within 0.1% | Warm start, for runs that reach the work limit |
| 6 rounds instead of up to 12 | Up to 0.15% less | 8 |
| Multipliers updated after every sweep, not every second | Up to 0.06% more, and a tighter bound | Yes |
| Columns only from a gain of 0.2, not 0.05 | Up to 0.03% less, no faster | No |
| 60 final sweeps instead of 20 | Up to 0.2% more, and a looser bound on two graphs | 30 |
| Amounts raised by 0.1%, 1% or 5% before rounding | 1-5%, 5-19%, 5-23% more discharges, for 0.01%, 0.1%, 0.2-1% of the value | 1% |
| Work limit of 600 million arcs | Degree 20: 94.3% and no bound, in 9 s | 3,000 million |
| Solver from a gap of 1% on every graph | The day (gap 1.5%) was stopped after 70 s | 3% from 100,000 edges |

The report's circulation bounds now run beside the plan, which pays for part of the solver's time.

## What is left

- The solver ignores cash, and is skipped if the accounts lack more than 5% of the debts. With 4% of the accounts short, a
  sparse graph rose from 95.31% to 95.78%; funded at 25% it stays at 92.4%. An account's constraint is a sum over edges, so
  its price fits the same search. The hard part is to order the cycles so that receipts arrive in time.
- The 3 million `sparse` debts got no bound below the circulation; the work limit is the likely cause.
- The online finder uses the filter when it plans a backlog, but not the solver.
