# Netting the debts of a value date

## Problem

When 10 million debts fell due, they entered the netting window like new postings. The searches fell behind, which stops the window for everybody, and the cycles
filled the in-flight limit. Unrelated cycles took 16 s, and the netting 110 s.

## Order

The graph is that of an invoice market: a tenth as many firms as debts, each with 10 or more fixed suppliers, log-normal amounts and one ledger.
Each row is one run of `bench/netting -file` on a million debts, in virtual time.

| Order | Value | Legs | Discharged | CPU of planning |
|---|---|---|---|---|
| Arrival, at 300,000 a second (before) | 7.75e10 | 2.71 million | 423,000 | 12 s |
| Smallest first | 6.85e10 | 3.25 million | 506,000 | 13 s |
| The maximum circulation, cut into cycles | 8.57e10 | 2.38 million | 399,000 | 52 s |
| Largest first, fully sorted | 9.54e10 | 2.36 million | 330,000 | 11 s |
| Largest first within a factor of two, and the larger half while debts still arrive (`-as-release`; chosen) | 8.97e10 | 2.18 million | 380,000 | 10 s |

I expected the circulation to be the bound that a greedy order could only approach, and had designed a second job for it. On this graph most of the circulation
is in cycles that are too long, and sorting beats it. The chosen order clears 16% more value than before with a fifth fewer legs, and discharges 10% fewer debts whole.
Waiting for the last debt would clear more, but a ledger needs 20 s to release 10 million.

A dense graph is different: there the circulation clears 99.99% of the bound and a greedy order 91%. A release of up to 100,000 debts, or among up to 5,000 participants,
therefore still enters the window, as a whole.

## Fairness

Released debts wait outside the graph, where they make no search dearer. A step links only as many as its searches can finish beside those of new postings.
Their cycles start only while fewer are in flight than settled within the last two commit delays and 400 ms, plus 1,000. By Little's law that bounds the queue that an unrelated
cycle meets at the ledgers, on a fast machine and on a slow one. A fixed quarter of the in-flight limit, which imports get, is 13,000 cycles or more: several seconds on four cores.
With 4,000 instead of 1,000, an unrelated pair took 1.4 and 2.9 s in two runs of 600,000 debts on four busy cores with three replicas.

A standby leaves such a release unlinked for two minutes. After a takeover it continues largest first, and repeats the searches that its predecessor had finished.

## Result

On four cores of a busy machine, with three replicas, 200,000 debts were netted in 15 s, and the slowest unrelated pair took 2.7 s, with its two posts. A killed finder was replaced, and a new pair settled,
in 1.0 to 1.4 s while up to 600,000 debts were not due. With 600,000 netted debts that took 4.9 s with the solver and 3.8 s without. Each figure is one run.
