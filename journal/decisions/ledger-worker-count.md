# How many workers a ledger uses

## Problem

A node started three [workers](ledger-partitions.md) when its apply loop was 85% busy, and stopped them below 45%, because they were thought to halve that share. On idle cores they divide it by
2.3 to 2.9. So a load that would keep the loop alone between 85 and about 120% busy alternated: 250 ms with workers, and 250 ms without, in which a backlog could grow. That follows from the thresholds and the
table below; it was not observed in a cluster. Ledger 1 is in that range at 340,000 postings/s. The third worker also mostly polled.

## Measurement

A replay of ledger 1's log, recorded under `tiered`, on five shared cores. Two single runs of each, in ns for a posting with its legs. The CPU time is the whole process's.

| Workers | Elapsed in `Apply` | CPU time |
|---|---|---|
| 0 | 3,984; 3,129 | 4,513; 3,562 |
| 1 | 2,436; 2,073 | 4,914; 4,356 |
| 2 | 1,542; 1,578 | 4,669; 4,720 |
| 3 | 1,397; 1,354 | 5,391; 5,212 |

## Decision

The pool reports the time for which workers have run tasks, less that for which the loop has waited for them. With the loop's busy time, that gives the work of an interval, whoever did it. The next
interval gets one thread for each 0.6 cores of it, and no worker below 1.0, where the loop alone would be about 80% busy. A loop that is 85% busy gets all three at once, because a backlog hides its need.

| Option | Why not |
|---|---|
| Stop below 25% | Where workers wait for a core they shorten the loop little, and would then never stop. |
| Predict from the bytes of the entries and the last cost without workers | That cost goes stale as the state grows, and measuring it again takes an interval without workers at full load. |
| Read each task's CPU time instead of its elapsed time | Two system calls for each task, and a goroutine may change its thread. The loop's own time is elapsed time too. |
