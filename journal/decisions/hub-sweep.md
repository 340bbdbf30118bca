# Sweeping the hubs, and emptying an account in two cycles

## Problem

With accounts funded at 10-25%, unfundable cycles stay in the graph. A quarter of the searches reached their limit, and each
then expanded the same 150 dealers. A posting cost the finder 162 us (`tiered`, 30,000 postings/s, 120 s, the finish included),
the deferred searches were throttled and piled up, and the finder needed 125 s after the traffic to become idle.

All figures are from `bench/netting`, in virtual time with one worker, on a machine with a load average of 30 to 130. Each is
one run. Compare only those in one row.

## Options

| Design | Verdict |
|---|---|
| Keep a topological order, so that most new arcs need no search | Reasoned about. The dealers' order changes thousands of times a second, and each change moves their clients. |
| Cache which hub reaches which | Reasoned about. An arc that arrives between two uses of an entry loses cycles. |
| Reachability from 64 hubs in each word | Reasoned about. Most hubs have a cycle in every round, so it would spare few passes. |
| A sweep on a copy with amounts, wholly in the background | Reasoned about. The dealers' debts change within its 50 ms, and its fixed cost is only a tenth of a core. |
| A sweep on a copy without amounts, committed against the live graph | Chosen. |

The guess was that the trimmed graph would have 300,000 arcs. It has 45,000 to 190,000, of 500,000 to 860,000 pairs, and
under half of that without the hubs. That is why a sweep costs 20 to 100 ms, and why no strongly connected components were needed.

A pass grows two breadth-first trees, continues the backward one only inside the forward one, and then harvests depth first.
Its labels only overstate, so commits never invalidate them. `sweep_test.go` compares it with trying every simple path.

## Each change alone

| Change | Before | After |
|---|---|---|
| Sweeps; scarce cash: CPU a posting, value | 162 us, 1.1502e15 | 20 us, 1.1536e15 |
| Sweeps; ample cash, 120,000/s for 60 s: CPU a posting, value | 11.4 us, 3.0117e15 | 4.1 us, 3.0078e15 |
| All hubs clear 3 hops before any clears 4, and so on: legs a discharge | 2.68 | 2.25, with the next two rows |
| Every length from 3 to 8, not 3, 4, 5 and 8 (30 s): legs a discharge | 2.40 | 2.34 |
| Mutual debts net before they enter the graph; only a repeated amount is indexed; debts are no longer stored by pair (275,000/s, together): applying and planning | 6.1 + 26.9 s | 4.1 + 21.0 s |
| No first search at a hub while sweeps run (scarce): planning | 21.4 s | 15.6 s |
| The busiest ledger is chosen last: its legs, p50 | 2.30 million, 693 ms | 1.98 million, 709 ms |
| A remainder follows its cycle's lock (scarce, 60 s): cycles a discharge, p99 from funding | 1.64, 2,800 ms | 1.35, 1,599 ms |
| Locked cycles leave the rounding (100,000 firms): p99 from funding | 1,567 ms | 1,364 ms |

A sweep clears 0.26% less value than a search for each debt, and takes a fifth fewer legs. Cycles of three or more hops wait
up to 200 ms for it, which is inside the p99 that the slowest ledger sets.

## The remainder

Six-bit rounding emptied an account in about five cycles, a round trip apart.

| Rule | Why not |
|---|---|
| Exact amounts where every payer has a mandate | A creditor can hold the payer's debt after it has seen its own leg locked, so it reads the balance for free. |
| Treat what is left as zero | Leaves fundable cycles. Clearing them once traffic stops makes a tenth of all cycles late. |
| Hold the remainder's debts or cash from the start | Another cycle's amount then shows the remainder by subtraction. |
| An exact second cycle on the same route, once the first is locked | Chosen. |

This changes what is hidden. Participants that can no longer avoid paying for 16/17 of an account's funds may see the exact
rest, and retract before they pay for it. Before, they saw the rest to within 3%, and exactly after paying for it. A participant
that pays nothing still sees only rounded amounts. About a third of the remainders find their route used up, and take two more cycles.

## What failed

- **Choosing sweeps by the cost of deferred searches.** `sparse` then swept too, at 3.5 times the CPU. Only scans at hubs, and
  enumerations, now count as what a sweep saves.
- **Sampling searches without a limit.** To know when sweeps stop paying, four searches of each also run alone. At 2-5% funding,
  one in a few hundred enumerated paths for 200 million steps, and stopped the finder for 2 s. Virtual time hid that: the p99 was
  1.6 s there and 3.8 s on a cluster. A deferred search now stops at about the size of the graph, and a sweep finishes it.
- **A fixed amount of sweeping for each step.** At 520,000 postings/s the steps grew long and some cycles waited for the end of the traffic.
- **Prefetching for writing** before the commit lock, a second cache line for each probe, and larger prefetch batches changed nothing.
- **Hubs from 24 neighbors instead of 64**, and choosing the last ledger instead of sparing the busiest, gained nothing.

## Not solved

- `sparse` with scarce cash has no hubs. It costs 160 us a posting, and 6.6 cycles a discharge (9.7 before).
- One goroutine still applies, links and commits: about 1.8 us a posting, down from 2.7. Sharding that by pair needs accounts and
  adjacency lists that several goroutines change. Workers still meet at the end of each step, and spin for the commit lock when
  they have no search left to take.
