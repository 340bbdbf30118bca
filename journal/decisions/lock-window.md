# A window for the cycles that await an agent

## Problem

`cervane chaos --seed 81201 --shape tiered --liquidity 0.1 --rate 25000 --duration 60s` did not end: a dealer without a
mandate was refused 467,852 times for `PARTICIPANT_TIMEOUT` while its agent ran. Its history confirmed the guess. Each locked
probe released about 8,000 cycles in one second, the median lock then took 1.1 to 1.4 s against `lock_timeout=1s`, and up
to 6,500 cycles missed at once. A pause of the finder for half a second was enough to start this.

Counters inside the agent showed two more causes.

- **Its event stream lagged, not its calls.** Locks took 100 ms, but events arrived up to 1.8 s late. The gateway flushed each
  batch alone, and every flush queued behind the replies to the locks on the same connection: 200 batches a second.
- **Only 40% of its calls were useful.** A fifth were claims that the coordinator was making anyway. A third were locks for a
  cycle's first attempt, which is always superseded if a payer locks for itself.

## Options

| Design | Verdict |
|---|---|
| A window that shrinks only on a miss, as TCP does on a loss | Reasoned about. It would find its limit by missing, and the fourth miss costs 320 s. |
| A window of the locks seen in the last half `lock_timeout` | Reasoned about. A cycle takes longer than that from planning to its lock, so the window would collapse. |
| A window that follows the mean queueing delay | Built. Late locks on one busy ledger hid behind prompt ones on the others, and misses went on. |
| The same, and a reduction by 30% for any late lock, once in a round trip | Chosen. |

The delay is counted from the grant of the later of the participant's two legs. The delay of locks that were planned with an
almost empty window is subtracted, so an agent that is slow but parallel keeps a large window. A full window blocks the
participant in the graph, and its reopening queues the participant's accounts, like the end of a back-off. That keeps the
finder's invariant without a second queue. `explain` and funding advice lift the block while they read.

## Results

The command above, one run each, on a shared machine. The traffic ends at second 60. The timeouts include those of the
scheduled absences and of a killed gateway.

| | Last settlement | `PARTICIPANT_TIMEOUT` |
|---|---|---|
| Before | Interrupted at second 145; at second 361 in the first report, after a mandate | 467,852 in that report |
| The window by mean delay | Second 154 | 8,878 |
| With the reduction, 5 ms of coalescing on the stream, and deferred claims | Second 121 | 5,277 |
| The same on a later commit, at a load average of 90 to 110 | Second 181; the backlog began to drain at second 109 | 2,122 |

Coalescing alone raised the four agents' successful locks, on their one connection, from about 3,700 to about 5,000 a second.

## What failed

- Growing only while half the window is in use *at the lock* grew by a fifth in each round trip, because locks come in bursts.
  What counts is whether it was in use while the cycle was in flight.
- The locks of superseded attempts counted as prompt, and doubled the growth.

## What remains

- The first attempt of such a cycle is wasted. The finder knows the payers, and could ask for an ordered attempt at once.
- An agent that returns with old cursors tries to lock the legs of the history that it reads, in vain.
- A plan for a backlog drops its cycles through a full window, and searches find them later, with less value.
