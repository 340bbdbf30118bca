# The cost of sweeps as unfundable debts pile up

## Problem

At 2-5% funding and 30,000 postings/s, a posting should cost the finder as much in minute 30 as in minute 2. It cost 35 times as much.

All figures are from `bench/netting -shape tiered -rate 30000 -duration 30m -liquidity .02 -liquidity-range .03 -seed 5`, in virtual time. To
reach the late minutes, one run with a sweep every 20 s saved the ledgers at four times, and each measurement resumes from there for
4 to 9 s. CPU times are from a machine with a load average of 70, and are good to about a third. Counts of scans are exact.

Applying and linking stay flat. The passes through hubs grow: the trimmed graph goes from 39,000 arcs after a minute to 340,000 after 20, because
20,000 brokers become one component, and each hub's two trees of depth 4 cover most of it. Cycles of 6 to 8 hops are 8% of all, and
four fifths of the work.

## Changes

| Change | Gain alone |
|---|---|
| A sweep that costs more than half a core, and more than 24,000 scans a change, waits for up to 600 ms | A third as many sweeps, for 230 ms more p99 |
| Such a sweep clears 6 to 8 hops with one pair of trees for each hub | 75 to 49 million scans at minute 10. Legs a discharge rise by 5% at 200 ms, and not at all with the longer interval |
| It also trims until a round removes under 1/64 of the edges, not 1/8 | 15% fewer scans at 1/32 and 24% at 1/128, at minute 20 |
| A sweep that a search requires takes over all searches at hubs | See below |

| Minute | Pairs | CPU a posting, before | After | p99 from funding, before | After |
|---|---|---|---|---|---|
| 2 | 0.5 million | 23 us | 23 us | 1.30 s | 1.31 s |
| 10 | 0.9 million | 270 us | 74 us | 1.32 s | 1.37 s |
| 20 | 1.06 million | 610 us | 110 us | 1.36 s | 1.58 s |
| 29 | 1.13 million | 810 us | 150 us | 1.37 s | 1.60 s |

"Before" has sweeps forced on. Left to itself at minute 20, the finder switched them off after one interval with few searches, because a sweep
then seemed dearer. The searches that reached their limit kept requiring sweeps, so the estimate never decayed, and the finder paid for
both: 1,100 us a posting.

At four times the rate, from minute 20 and with 16,000 scans a change, the p99 from funding was 1.43 s. Virtual time does not charge a sweep's
preparation, about 0.2 s there. At 10-25% funding and 120,000 postings/s, with that same budget, no sweep waited in the first 210 s of 300, and the p99 stayed at 1.2 s throughout.

**The cost is not flat.** It grows sixfold, ever more slowly as the pairs fill.

## What failed

| Attempt | Result |
|---|---|
| Restrict passes to strongly connected components of (participant, ledger) states | One component keeps 70% of the nodes after a whole sweep: cycles above 8 hops, and walks that repeat a participant. No topological order exists. |
| One pair of trees for 3 to 8 hops, or for 5 to 8 | 35% and 46% fewer scans at minute 2, for 18% and 3% more legs; at minute 10, 5 to 8 took 9% more legs |
| Merge a node's visits within one level | 4% fewer scans |
| Prefetch the arcs and labels of a frontier | No gain in four alternating runs |
| Run the long lengths rarely | Reasoned about. They are more than 1% of the cycles, so they set the p99. |

A flat cost needs distances to the hubs that last from one sweep to the next, and are repaired as arcs come and go. That was not built.
