# One finder, with batched memory access and parallel search

## Problem

At ten times the peak the finder sees 84,000 postings and about 170,000 leg events a second, among 400,000 participants
with 3 million obligations open. That is 12 us for each obligation on one core. The first version saturated at
7,000-10,000 cycles/s on the cluster. The expected bottleneck was the search; the profile showed 75% in applying events.

The timings here come from a shared 32-core machine with a load average between 20 and 170. Compare only runs that are
reported together.

## Roofline

A pointer chase against independent loads, in C, on the same machine:

| Table | Dependent load | With huge pages | Independent load |
|---|---|---|---|
| 64 MiB | 242 ns | 202 ns | 14 ns |
| 256 MiB | 419 ns | 232 ns | 16 ns |
| 1 GiB | 499 ns | 324 ns | 22 ns |

An obligation touches about 40 cache lines in its life, by a count in the code. One after another they take the whole
budget, and overlapped they take 1 us. So the limit is memory-level parallelism, not instructions.

## Changes

| Change | Gain |
|---|---|
| Prefetch for 128 events at a time, one level of references after another; chains of equal amounts followed in lockstep; linear probing instead of chained hashing; pages as slices | 30 s of traffic in 18.0 s instead of 26.2 s, side by side. These were made together and not measured apart. |
| Events and open state decoded into flat, pooled structs on the streams' goroutines, with the hashes of names | The generated decoder had been 20% of the process's CPU time. |
| One planning step for each 5 ms tick, not for each input | With the two rows above, both finders at the peak fell from 1.4 to 0.7 cores. Most of the rest is waking up for 1,400 records a second. |
| A mask of funded ledgers in the participant's record | Reading the cash had been 18% of a backlog's CPU time. |
| Batches of searches on up to 8 goroutines, committed in order | Not isolated: the machine never had idle cores for it. |

After these changes `cervane bench x10 --rate 22000` discharged 81,277 obligations/s with a p99 of 1,136 ms on the idle
machine. On a busy machine the finder is still the first part to fall behind.

Surprises and mistakes:

- Indexing through a pointer to an array makes Go load the start of the page as a nil check. That was a second cache miss
  in every table access.
- The pool first chose its worker count from the previous batch's cost. Cheap searches among recent debts alternate with
  costly ones, so the costly batches ran on one goroutine. It now samples the batch at hand.
- A batch plan at first suspended all other searches, and returned nothing until it was complete. After an overload the
  cluster sat for 30-40 s with no cycle in flight. New debts now wait at most 500 ms, and the plan is handed over in parts.
- Prefetching in push-relabel gained little: 18.2 s against 20.3 s for a bound with 318,000 nodes. Overlapping settlement
  with cutting showed no clear gain on the overloaded machine (76 s against 82 s, at different times).

## One finder, parallel search, or several finders

- **Several finders, each with a part of the graph,** miss the cycles that cross parts. A chain's ledgers and participants
  are independent, so nearly all do. Not built.
- **Several finders with the whole graph** each apply every event, which is the dominant cost, and share only the search.
  They would also plan the same debts and funds, and turn the conflicts into refusals. Not built.
- **Tables for each ledger, updated by its stream's goroutine,** would parallelise the look-ups by ID. Edges, cash and holds
  are shared by the search and would need locks or a second copy. This is the next step if one goroutine is not enough.
- **One finder with parallel search** was chosen. The searches of a batch read an unchanging graph, and their cycles are
  checked again and started in order, so the result does not depend on the worker count. A test checks that.

## Larger search batches

The 20 s runs at ten times the peak met their p99, but the full 3 minutes did not: 75 s at b264e7b. Debts that match no
chain accumulate, so their searches grow dearer. They fell behind, and about 8% of all cycles were found after the traffic.

A call of `Plan` stopped after 400,000 units of work, about 80 searches, and each batch pays for a serial sample and for
waking its workers. Three constants were raised together, so their gains are not known apart: the work limit tenfold, the
largest batch from 256 to 1,024, and the first scan limit from 50,000 to 250,000.

| 3-minute run after the change | Discharged | p99 |
|---|---|---|
| 49 machines, the finder on 8 cores of its own | 82,841/s | 4.3 s; about 1.4 s for each second of the first two minutes |
| One machine that had other load | 80,105/s | 133 s |
| The same machine without it | 81,138/s; 77,690/s | 50 s; 86 s. The median was 1.1 and 1.4 s |
| Before the change, on another machine of that type | 81,448/s; 81,272/s | 75 s; 79 s. The median was 0.86 and 0.83 s |

In the second run the planning goroutine was saturated: 61% applying events and 39% planning, with the searches on all
workers together at under half a core. It cannot apply events while a batch is searched. Searching a copy of the graph, or
applying events for each ledger in parallel, is the next step.

The change was **reverted**; commit 8c586a3 has it. It was adopted on the strength of the first row, and that was a wrong
guess for one machine: time spent on searches is taken from events, so chains of equal amounts, which are most of the work,
became late too, and one run missed the rate. It pays only if the finder has a machine of its own. An untried middle way is
to use large batches only while no event is waiting.
