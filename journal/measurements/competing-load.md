# Recovery from competing CPU load

## Problem

Latency must be back within 1.5 s, 3 s after 8 s of competing load. One run on a busy machine had taken 7 s. `bench competing-load`
now repeats this. All runs here confined a smaller cluster and its busy processes to a few cores of the shared machine, whose other
load (average 40 to 130) varied more than most effects.

## Cause

The guesses were the SDK's back-off, admission, the finder's limit and elections. None took part: ledger 1 refused no work, and
no leader changed. In a run with a p99 of 3.8 s, ledger 1 and the shard had almost nothing pending, while postings took 2 s and events 3 s
to pass the gateway and the client.

A node uses three threads for each core that it keeps busy. Under contention a saturated thread got an eighth of a core, so the
gateway seemed to need one thread. The kernel shares cores by thread, so that lowered its share again. With `GOMAXPROCS=6`, the
worst second fell from 4,219 to 1,897 ms (one run each).

| Option | Verdict |
|---|---|
| Count the threads' waits from `/proc` | Not built. One file for each thread, four times a second, in 48 processes |
| The runtime's idle time | It is updated only by a collection |
| More threads for every delayed process | Not built. Where the cluster saturates its own cores, one thread for each small ledger saves a tenth of its CPU |
| **Twelve threads for each busy core, if the sampling timer fires 10 ms late and the process uses 0.2 cores** | Chosen |

Worst second in ms, and seconds until it was back within 1.5 s, with three busy processes for each core:

| Cluster | Before | After |
|---|---|---|
| 14 ledgers, 30,000 postings/s, 6 cores, load average 55 | 5,267; 3 s | 2,411; 1 s |
| The same at a load average of 106 to 129, two pairs | 5,671; 9 s and 6,335; 7 s | 5,779; 9 s and 5,383; 8 s |
| 4 ledgers, 20,000 postings/s, 4 cores, three pairs side by side | 2,019; 1 s, 2,575; 0 s, 1,764; 0 s | 2,057; 1 s, 1,491; 0 s, 1,692; 1 s |

So it helps in some runs and not in others. In the second row other processes kept using the same cores after the busy ones had
ended, which probably explains both the slow drain and the original 7 s: a backlog drains only as fast as spare CPU allows.
With one busy process for each core and the first cluster, two runs of the new code recovered in 1 and 0 s, and four of the old in 2, 3, 6 and 0 s.

The cost: `bench peak` used 3.0 cores with and without it, side by side. `bench settlement` on 8 cores settled 53,499 and 51,182
cycles/s against 53,974 and 51,991, which is within this machine's noise but lower both times.
