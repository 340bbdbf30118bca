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

## The chain of preparation

On machines of 8 cores at 340,000 postings/s, ledger 1's loop was 75 to 100% busy, and a profile of 6 s had 36% of it waiting for the next chunk, or running tasks meanwhile. Preparing the chunks was one chain
of tasks, 60% busy and mostly with posts. Two thirds of it screened their IDs in history's filters, at 1.1 us each; [merge-bytes.md](merge-bytes.md) has since made that cheaper.
Screening and building the probes now form a second chain.

The replay has few filters, so a busy loop added their cost. Each figure is the mean elapsed time of three runs with three workers, in which the variants took turns.

| Added for each post | One chain | Two chains | Only decoding in a chain, and the rest in any order |
|---|---|---|---|
| About 1.1 us | 2,030 ns | 1,760 ns | |
| About 0.45 us | 1,601; 1,514 | 1,550; 1,504 | 1,782 |
| The same, on overloaded cores | 2,103 | 2,078 | 2,245 |
| None; two workers | 1,464 | 1,463 | |

The last design was slower unless screening was at its dearest. Its loop slept more, presumably for the locks of the names and of history, which several workers then hold. A fourth worker saved 2% for 14% more CPU time.
Neither change of this entry has been measured alone on separate machines. There the loop's own part was 1.75 us, of which storing used IDs is a fifth; that could move to a worker next.
