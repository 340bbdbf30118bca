# The shape of generated traffic

## Problem

The requirements give rates and one skew figure, but not what a day's debt graph looks like, and the graph decides both
how hard the finder works and what "cycles per second" means. The prototype's cycle count varied threefold for the same
value. A generator that is fitted to the finder would make every later figure worthless.

## Options

| Graph | For | Against |
|---|---|---|
| Independent random debts | No structure to exploit | The cycle rate and hop mix cannot be set: in the prototype two thirds of the cycles had 8 hops |
| Planted chains of one amount | Gives exactly the required rate and mix | A hash table on the amount would pass for a finder |
| Planted chains plus a residue | Has the required mix, and a growing graph that needs a real search | More parameters |

The third was chosen: 10% of the chains have a different amount on each hop, 5% of the debts belong to no chain, and
changes hit busy participants' obligations of the last second, which are waiting for their chain or in flight. The
first two remain as corners of the parameters (`--unmatched-share 0.99`, or no residue at all).

The residue matters more the longer a run lasts. At 2,000 chains/s on 40,000 participants, the first minute settles
2,046 cycles/s and discharges 7,403 of 8,400 obligations/s. After 16 minutes (3 ledgers) the residual graph is dense
enough to clear, and the same traffic gives about 2,800 cycles/s and 8,000 discharges. Short runs understate the work.

## Details that would have flattered the system

- **Names.** With the busy participants numbered first, they would also come first in the reservation order. Names are
  a permutation of the indexes.
- **Spread.** A chain's debts are posted in random order over `--spread`. The first default was 2 s. It became 200 ms,
  and is the one parameter that was chosen with the finder in mind: a finder that lets a chain close must wait about
  this long. The choice is favourable. On one million obligations (`bench/netting -stream -baseline -seed 3 -duration
  120s`), 2 s instead of 200 ms lets the residue take parts of unfinished chains:

  | Spread | Cycles | Discharged | Legs per discharge | p99 from posting to planning | Value against the baseline |
  |---|---|---|---|---|---|
  | 200 ms | 257,698 | 903,518 | 1.21 | 354 ms | 99.8% |
  | 2 s | 345,065 | 865,983 | 2.05 | 1,852 ms | 99.9% |

- **Backlog.** "3 million open obligations" as debts between strangers would cost only memory. As a random acyclic
  graph among the traders, the day's debts would clear it, and it would not stay at 3 million. The default ties each
  debt to a trader and to a dead end (a lender that owes nothing, or a borrower that is owed nothing), so searches meet
  it and it stays. `--mix-backlog` gives the other kind.
- **Submitted cycles.** Posting four obligations for each of 6 million submitted cycles would measure memory. A pool of
  100,000 chains is paid in instalments instead. Those runs skip the cost of closing an obligation, so they report
  cycles a second only.

## Check against the baseline strategy

For 2.1 million obligations at 20,000 chains/s on 400,000 participants (`bench/netting -stream -baseline`, seed
182991), the finder clears 100.0% of the value of netting the shortest cycle after each posting, and discharges
1,849,443 obligations against 1,844,033. The same seed on the cluster, with changes and a backlog, discharged 1,846,663.
