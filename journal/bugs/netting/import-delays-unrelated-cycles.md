# A large import delayed unrelated cycles

**Found by** an independent test of the limits: an import of 540,000 debts, whose cycles all had 9 hops, delayed other cycles by 7.6 s.

**Method.** `cervane bench dense-import --set ledger_count=4 --defer-audit`, with a temporary trace of each unrelated pair and each step of the finder. The whole cluster had five cores
of a machine with a load average of 100 to 150, so every figure is slow and noisy.

| Cause | Measured | Fix |
|---|---|---|
| A step took its searches by their mean cost so far, and ran them all. | With those 540,000 debts, one step took 1.8 s. | A worker leaves the rest to a later step after 6 million scans. The longest step then took 0.4 s, and the longest delay fell from 2.3 to 1.4 s (one run each). |
| An import's quarter of the cycles in flight ended after 30 s, or when its searches moved to a sweep. | With 2.25 million debts, the cycles in flight then rose from 47,000 to 187,500, and an unrelated one took 3.2 s from its submission on. | The share lasts until the backlog has drained, unless over 14,000 postings/s may need the capacity. |
| A sweep got more work in a step the longer the last step was, up to 16 times. | 97 steps took 60 to 570 ms. | During an import the factor is at most 3. |

With `--participants 1500 --duration 45s`, which is 2.25 million debts, alternately with seeds 611 to 613:

| | p99 of unrelated pairs, s | Longest, s | The import's last cycle, s | Value cleared |
|---|---|---|---|---|
| Before | 3.4, 4.4, 2.8 | 3.6, 4.6, 3.1 | 49, 45, 45 | |
| After | 2.7, 2.5, 3.0 | 3.2, 2.9, 3.5 | 51, 46, 51 | -0.5%, +0.2%, +1.2% |

**Cost.** The import took 3 to 14% longer in those runs. `scarce` at 8,000 postings/s, `tiered` at 25,000 and `bursts` at 10,000 cleared the same value to within 0.2%, in eight alternating pairs of runs.
The p99 of the last two was the same to within 6%; that of `scarce` followed the machine's load.

**Tests.** `TestCostlySearchesAreSpreadOverSteps` and `TestImportKeepsItsShareOfTheCyclesUntilItHasDrained`. The sweep's factor has none, because it only shows as a time.

## Still open

The delay exceeds the target of 2 s while the import saturates the cores. In the traces the worst pairs arrive in the first five seconds, beside the posts. A pair of 2.3 s took 0.5 s to its acknowledgement, 0.5 s more until
the finder had applied it, 0.4 s until its submission, 0.8 s to its claims and 0.1 s to its outcome. No stage gives an unrelated member priority.

| Attempt | Result with 1.44 million debts |
|---|---|
| 20,000 cycles in flight instead of 47,000 | The median fell from 0.84 to 0.64 s, and the longest from 2.4 to only 2.3 s. The import took about 40% longer. |
| Adding a burst to the graph at 16,384 debts a step | The longest such step fell from 0.6-0.8 s to 0.3-0.4 s, but the longest delay was 2.3 and 3.0 s. Removed. |
