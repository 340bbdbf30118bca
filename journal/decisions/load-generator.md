# The load generator

Figures are from a shared 32-core machine, often with a load average above 100. CPU and memory figures hold up under
that; latencies are upper bounds.

## Problem

Every throughput, latency and fault figure of the project passes through one runner. It has to send 80,000 obligations
a second for minutes and 8,000 for an hour, on the machine that it measures, while it audits. A generator that slows
down with the cluster hides the latency that it should report, and one that keeps a record of each row needs memory
for 15 to 30 million rows.

## Decisions

**Open loop, with latency from the schedule.** A row is due at its `at_ms`, and latency counts from there, so time in
the client's own queues is charged to the system. The runner reports its own lateness separately: at most 20 ms at
2,000 cycles/s, and 669 ms at 84,000 obligations/s on the overloaded machine.

**The schedule is in the ID.** Latency needs the `at_ms` of each obligation of a settled cycle. A table of open
obligations would have to follow every amendment and cancellation to stay bounded. A generated ID is `t<at_ms>n<number>`
instead, so there is no table. Files have arbitrary IDs and are in memory anyway; their index is an open-addressing
table of row numbers, 8 bytes a row. Result: the runner with its audit grew from 160 to 380 MB in the first 9 minutes
at 8,400 obligations/s, while the residual graph filled. It stayed there until minute 17, and ended a 20-minute run at
460 MB, after stalls of the overloaded machine.

**One pipeline for each ledger.** A shared bounded queue would fill with the writes of one dead ledger and stop the
other 13, which is the very thing that an outage test measures.

**Changes do not wait for their posting.** The SDK's pipeline does not keep order across retries, so a cancellation can
overtake the posting that it cancels. Three options:

| Option | Verdict |
|---|---|
| A second, ordered pipeline that resends everything from the oldest unanswered item | Written first, and deleted unrun: it duplicated the SDK, and the SDK's own path would not be under load in any test |
| Hold the change until its posting is acknowledged | Rejected: it delays the change by a commit delay, long enough for the cycle to settle first, so the stale-graph race disappears |
| Send at once; if the answer is NOT_FOUND although the day posted the obligation, resend with a new request ID | Chosen |

**Quiescence is read, not timed.** The run ends when two successive readings show the same event cursors, no open leg
and an idle finder that has reached those cursors. Fault runs found three ways in which that never happens:

- A member restarts while another is dead for ever. It stays fenced, so the group is down although only one fault is
  endless. The runner waited for its full 15-minute timeout. It now derives such periods from the fault records.
- `wipe ledger/1` restarted the whole group from genesis, and it served empty accounts. That was a fault of the
  replica, which now stays fenced; the runner also stops at once when a ledger's cursor is behind what it published.
- `rollback coordinator` left 26 cycles in flight for ever. Fixed in the coordinator.

**Only a lost quorum excuses a missed bound.** The audit accepts an OVERDUE escrow if an outage explains it, so a
generous list of outages would make the promise unfalsifiable. The runner lists the periods in which a majority of a
group was disabled, and the injected lag and skew. One wrong guess: a skew's effect was taken to end with the fault. A
ledger's clock never runs backwards, so 2 s of +60 s skew leave it ahead for a minute, and 33 escrows were wrongly
reported as unexplained.

## Cost

| Run | Runner and audit |
|---|---|
| 8,400 obligations/s | 0.6 cores, 0.3 GiB |
| 84,000 obligations/s, 3 million open | 1.9 cores, 2.0 GiB |
| 8,600 submitted cycles/s | 0.8 cores: 93 us a cycle |
| 12,200 submitted cycles/s, `--defer-audit` | 0.3 cores: about 25 us a cycle |

In the profile of submitted cycles, decoding and checking the ledgers' events is 59% and creating submissions 4%, so
there is nothing to gain in the generator. 100,000 cycles/s would fill an 8-core client. `--defer-audit` runs the same
audit after the traffic. It is off by default because the cluster then serves no event stream while it is measured,
and because the audit holds every outcome until it reads the legs (0.4 GiB for 546,000 cycles).

## Measuring a fault

The first idea was the longest latency of an ordinary run. It was 55 s without any fault: a cycle that is freed by an
amendment or by arriving funds counts from its last posting. The fault benchmarks therefore plant only equal chains,
for which the longest latency without a fault is 1.5 s. "Throughput is back" was first the last second below 90% of
the mean, which gave 9 s for a fault that cost 1 s, because ordinary seconds vary that much. It is now the start of
three consecutive seconds above 85%.

Killing a process is the easy case, because its connections close. Pausing it is like a loss of power. At 2,000
cycles/s, with the longest latency at 1.5 s without a fault:

| Process | Killed | Paused |
|---|---|---|
| Ledger leader | 1.5 s | 1.5 s |
| Coordinator leader | 2.0 s | 2.3 s |
| Active finder | 1.9 s | 2.0 s |
| One of two gateways | 1.1 s | 8.6 s, because the SDK's ping took 7 s to notice; 2.4 s with a faster ping |

## Chaos runs

107 runs of 30 s passed their audit, with about 2,100 faults of all 16 actions, 1.8 million settled cycles and 9,133
refunded ones. Only one ran at 2,000 cycles/s; the others shared the machine at 200 or 300.

| Seeds | Flags |
|---|---|
| 1 | The defaults |
| 100-114, 200-213 | `--rate 200 --participants 2000 --set ledger_count=3` |
| 400-430 | The same with `--fault-gap 1s` |
| 500-530 | `--rate 300 --participants 500 --liquidity 0.3 --changes 300 --set ledger_count=5 --set shard_count=2` |
| 600-614 | `--rate 300 --participants 4000` |

None of them made an escrow OVERDUE, because no drawn fault exceeds 20 s. The faults that found defects were the
written ones under "Quiescence" above, which last for ever or hit a whole group's disks.

- The first schedules drew faults of up to 20 s for every target. One such fault on the only gateway or on `all` left
  no cycle in flight for the others to hit, and one run settled 452 cycles instead of 7,000. Those targets now get at
  most 4 s.
- Two of the first 12 runs failed because a `leader` target found no leader under an earlier fault. That is no failure
  of the cluster, so it is recorded and skipped.
- One run ended with a ledger that never returned, and 12 attempts did not reproduce it. The cause was outside the
  system: its temporary directory had been deleted during the run.
