# A finder's takeover under load

## Problem

When the active finder was killed at 120,000 postings/s, the longest cycle took 2.6 to 3.6 s, against 1.4 s without a fault. A trace
of the new finder's steps showed four causes.

| Cause | Change |
|---|---|
| The standby waited for 700 ms of silence, and then for its next tick | The lease is 500 ms, and it asks for it at once. After an outage of the shard the holder still gets seven answers. |
| Its first step started 48,000 cycles, largest first. The claims of the oldest queued behind the locks of all: "from then on" rose from 0.8 to 1.9 s | A busy standby keeps its postings in the netting window for 500 ms more. After a takeover that lag shrinks by half a second each second, so the backlog starts oldest first at 1.5 times the rate. |
| A process's threads follow its load, so a standby has few | It gets all threads with the lease. |
| Sweeps were off until their estimates had samples. For 500 ms, searches at hubs made steps of 130 to 500 ms, and the smallest debts waited for the first sweep | A takeover starts with sweeps if a quarter of the standby's searches are at hubs. The cover that follows waits for the lag to end, and leaves sweeps on. |

## Results

`cervane bench failover` with only the finder's fault, for 20 or 30 s at 120,000 postings/s. The machine was shared, with a load
average of 30 to 130, so the figures rank the versions and no more. Each is the longest latency after the fault and, in
parentheses, before it. Every run is listed.

| Version | Runs, in ms |
|---|---|
| Before | 3,569 (1,628), 2,638 (1,437), 2,781 (1,436), 2,668 (1,448) |
| The lease and the lag | 4,026 (1,474), 2,160 (1,581), 2,544 (1,770), 1,918 (1,517), 4,339 (1,452) |
| The same, with a sweep required while searches were at hubs | 2,345 (1,624), 5,563 (1,688), 4,382 (2,746), 2,716 (1,960) |
| All four changes | 1,904 (1,396), 2,084 (1,434), 3,187 (1,883) |

In the last run of the last row the takeover's own seconds reached 2,003 ms, and the maximum came 7 s later, while postings were
late too. A run at 200,000 postings/s overloaded the shared machine before its fault, and says nothing. The threads and the
sweeps were not measured apart. Power loss was not run; the standby cannot tell it from a kill.

In 13 runs with the shorter lease there were 13 takeovers, none of them false. Otherwise a standby counted at most two answers without a renewal, of the five that it needs.

## What failed

- The first guess for the runs above 4 s was competing load alone. The trace showed that a starved finder without threads or
  sweeps falls further behind with each step.
- Requiring a sweep while the estimates warmed up left the first searches at their long limit, and gained nothing.

## A killed holder

A standby now watches its connection to the holder. If that ends and the address then refuses a new one, the process has exited. After the slowest commit delay and 150 ms, the standby releases the lease in the holder's name and
acquires it in the same batch, and shortens its lag to the time since the exit, plus 50 ms. Only the end of a working connection starts the probe, so a cut link cannot make two finders take the lease from each other in turn.
A power loss, a pause or a cut link still waits for the lease.

The first version did not wait, and was active 15 ms after it saw the exit. At 260,000 postings/s on 32 cores the p99 of that second stayed at 1.23 s, but 9,408 cycles were refused: it planned debts that its
predecessor's cycles had taken and no ledger had granted yet. A refused cycle is planned again after 500 ms, so the longest took 2.3 to 2.5 s, against 2.0 s with the lease alone. The version that waits has not been measured under load.
It can gain only 100 to 200 ms on the standard profile, so **the target of 1.5 s is missed**: without a fault the longest cycle already takes 1.4 s.
