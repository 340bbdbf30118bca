# What a posting costs in a ledger's `Apply`

## Problem

Under `tiered`, ledger 1 takes 31% of the postings and must apply 340,000 a second. `Apply` on all replicas was 27% of a cluster's CPU time, and its profile is flat.
**The cost fell by only about 8%.** This entry says what the rest consists of, and which attempts on it failed.

## Method

The logs of ledgers 1 and 6 of a cluster that ran `tiered --rate 560000 --skew 0.95` were replayed on a real history by a temporary program. A posting of ledger 1 had 0.68 to 0.76 legs.
The load of the machine was 50 to 80, and one binary took 2.7 to 5.8 us. So the variants took turns on one core, entry by entry, and a figure is the mean thread CPU time of five or ten such runs.
Two copies of one binary still differed by 2%. Every variant wrote the same history and responses; versions 2 and 7 were compared before the last change of the table.

## The limit

Adding a known amount of each kind of work to a post gave its price. Cachegrind and a count of the prefetched addresses gave the amounts.

| Work for a posting with its legs | Amount | Price | Time |
|---|---|---|---|
| Instructions, in 200 functions of which none has 4% | About 20,000 | 0.11 ns | 2.2 us |
| Prefetched cache lines | 70 | 12 ns | 0.8 us |
| Mispredicted branches; Cachegrind's simple predictor has 107 | About 50, inferred from the remainder | 12 ns | 0.6 us |

The journal's records and indexes take about 4,300 of the instructions, decoding and validation 3,200, and prefetching 3,200. By an estimate, the rules need 25 random lines and 4,000 instructions, or 0.75 us.
The rest is the price of general code, and no single change removes more than 4% of it.

## Changes

| Change | Gain alone |
|---|---|
| An obligation's flags lie in the cache line of its links. Ranking urgent debts first had made each node of a tree search miss twice | 2.8%; 4.3% in an earlier, time-sliced comparison |
| The journal's terms and active accounts are queued, and indexed together | 1.7%; 2.9% time-sliced |
| The applying goroutine rules out a used ID without the history's lock | 0.6%, within the noise |
| All debts of a pair are prefetched if a leg pays most of them, and so is the list head of a new pair | 1.7% |
| The four together | 5.5% on ledger 1, 4.4% on ledger 6, and 1.6% of the loop with three workers |
| `compact.BucketIndex` for debts, pairs, submissions, tombstones and new used IDs: seven slots and their tags in one line, matched without a loop | 3.6% at a load of 57%. It now grows at 70%, to keep a debt within 250 bytes; at 67% the gain was about 1.5 points less |

The finder needs the indexes of one hash in their order of insertion, so it keeps `HashIndex`.
With three workers and 16 million open debts, the loop took 1.27 to 1.46 us on five shared cores. On separate machines it took about twice that; see [ledger-worker-count.md](ledger-worker-count.md).

## What failed

| Attempt | Result |
|---|---|
| SHA-256 of one block in 65 lines of assembly: 32 ns against 87 in a loop, and 57 against 90 for an ID's key | 1.2% of the samples, and nothing in the comparison |
| Varints without branches in the journal and in commands, validation 8 bytes at a time, and two shortcuts | 1.9% for all of them |
| A profile-guided build, or one without bounds checks | Within the noise |
| `PREFETCHNTA`, `PREFETCHT1`, one burst for each group, groups of 8, and linear probing at half the load | None; `PREFETCHT1` lost 3% |
| Prefetching a worker's input and output lists | Under 1% |
| The workers' stages on one goroutine, so that each loop's code stays in the instruction cache | 15% slower |

**The wrong guess** was that one kind of stall dominates: first the instruction cache, then address translation. Each remedy only moved the samples.

## Not built: fewer commands for a cycle

| Share in the recorded logs | Ledger 1 | Ledger 6 |
|---|---|---|
| Legs that repeat the terms of the preceding command | 25% | 8% |
| Swaps that lie wholly on the ledger | 16% | 5% |

One command for a cycle's legs would save only the decoding and comparison of those terms and one probe of the tombstones, because the swap is already opened once: under 1% by the prices above.
A cycle on one ledger could be locked and claimed by one command. Both records of each leg must stay, so that saves a claim's decoding, hash and cache misses: about 1.5% on ledger 1, and 2 bytes of log for each
posting. It would need a second protocol in the shard, which logs its decision to reveal between the two commands.

## What the loop waits for on a full machine

A cluster of two ledgers with one replica ran on five cores, with 307,000 postings/s on ledger 1, whose loop was 96% busy. In a single run, an execution trace and a profile of 6 s each gave these shares of the time.

| Computes its own part | Runs tasks or polls | Sleeps for a worker | Waits for the lock of the names | Reads a file after a filter's false positive | Remainder: waits for a core |
|---|---|---|---|---|---|
| 24% | 29% | 2.7% | 0.4% | 0.7% | 39% |

So it waits for the kernel, not for its workers. In a replay beside 14 intermittent busy loops, three workers shortened the loop from 3.6 to 2.8 us, of which it waited 0.3. Polling for 20 us instead of 250 changed
nothing, and polling without `sched_yield` took 3.3 us (single runs). Lower priorities for background threads were not tried.

## What stands in the way

27% of ledger 1's postings stay open, so at 340,000 a second it reaches its limit of 25 million open debts after about 270 s.
