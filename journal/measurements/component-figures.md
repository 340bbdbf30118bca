# Figures of single components

These runs are from release 0.4.0 or earlier, without the log archive. Each has its command or method.
[docs/performance.md](../../docs/performance.md) has the headline figures.

## Sizing

Sums over all nodes of the standard profile, with three replicas. They are from the footprints and files of one run each of
`cervane bench tiered-peak` (12 and 30 minutes) and `peak` (15 minutes, every debt settled), with 40,000 participants.

| For each | Disk | Memory | Kept for |
|---|---|---|---|
| Cluster | 3.3 GB of logs | 3.5 to 4.7 GB | |
| Posted obligation, with its cycles | 690 bytes in `tiered` traffic, 420 in equal chains | under 1 byte | `history_retention` |
| Used ID: a closed obligation or another write | 130 bytes | 8 bytes | `id_retention` |
| Open obligation | 100 bytes | 900 bytes | until it closes |

Computed from these for `tiered` traffic, on top of the cluster's own row and of the open obligations:

| Load | Disk after a day | After a week | Memory after a day | After a week |
|---|---|---|---|---|
| 3 million obligations a day | 2.5 GB | 17 GB | 0.03 GB | 0.2 GB |
| The peak of 2,850 a second, without pause | 200 GB | 1.4 TB | 2.1 GB | 15 GB |

- After a week only used IDs grow. At 3 million a day they reach 156 GB of disk and 9.6 GB of memory in 400 days.
- Memory follows the open obligations. `tiered` traffic leaves 28% of its debts open, which is 2.6 GB an hour at the peak.
  With every debt settled, it stayed between 4.3 and 4.7 GB.
- A ledger's replica takes a third of its ledger's share of the traffic. The shard takes 35% of the history.
- The log archive holds one snapshot of each group and the entries since. Give it as much disk as all replicas have together.
- Keep a quarter of each disk free for merges and snapshots. A replica that catches up from a snapshot holds two copies of its
  files until it has installed it.

A test on separate machines found about 1,200 bytes for a posting after a close. The table above came from runs without one, and lacked the closed day and the extracts.
These are the files, by their format, after one run of `cervane bench tiered --rate 20000 --participants 40000 --duration 60s --close-at 50s --defer-audit`: 1.2 million postings, 1.0 million of them in the closed day.

| Files of all replicas | MB | Bytes for a posting |
|---|---|---|
| Records of ledgers, outcomes of shards, and keys | 434, 130 and 57 | 517 |
| The closed day | 834 | 830, for its own postings |
| Extracts | 257 | 214 |
| Used IDs; state | 87; 56 | 72; 47 |
| Logs and spare segments, which are bounded. The closed day passes through them too | 1,490 | |
| The log archive | 711 | |

So a closed day is larger than the history that it comes from. Each payment is in two statements, in order of participant, so each entry repeats its cycle's ID. The format is signed and exported, and stays.
With 400,000 participants, the day took 880 bytes for a posting. The separate machines' files were not kept, so their own split is unknown.

## Faults on 49 machines

49 virtual machines of 2 cores, one node each, with a 3 ms round trip through tunnels, under `cervane replay --cluster`
of a generated day at 2,000 cycles/s. Each figure is from one run; both runs passed the audit.

| Event | Effect |
|---|---|
| Power loss, partition or destruction of a ledger's leader | p99 latency of 1.6 to 1.8 s for two seconds, instead of 1.0 to 1.2 s; no cycle refused for it |
| Power loss of the coordinator's leader | p99 of 2.1 s in the worst second |
| Power loss of a whole ledger for 10 s; its partition for 20 s | The other ledgers keep settling; the backlog is cleared within 4 s of its return |
| Power loss of every machine for 6 s | Cycles settle again within 2 s of the restart |
| A successor on a new machine, about 45 s into the day | Ready 1.5 s after its start |
| Rolling restart of 49 nodes | 80 s; no cycle refused for it; p99 of 1.4 s in the worst second |

## Console

With 3 million open obligations and 40,000 finished cycles on the standard profile, from navigation until every section
is laid out in headless Chromium (7 loads each, on a 32-core AMD EPYC that was shared with other load):

| Page | Median | Slowest |
|---|---|---|
| Overview; overdue and in doubt; one cycle; one obligation | 25-42 ms | 95 ms |
| Search; participant | 60-77 ms | 130 ms |
| Lists of obligations; latest cycles | 48-101 ms | 149 ms |
| All outcomes with a filter that few match, which scans them | 128-136 ms | 183 ms |

The first load, with the TLS handshake and all modules, takes 350-550 ms. An open overview adds about 0.04 cores to the
cluster, which is within the noise of that measurement.

## Funding advice

Each deposit was made on an idle finder, and compared with what then cleared. None of 3,400 deposits on random books of 6 to
25 firms cleared less than its quote (`go test ./internal/netting/finder -run AtLeastItsQuote -v -quote-seeds 3000`). The median quote was
0.86 of the deposit or of what cleared, whichever is less, and one in 20 was 0. A third of the books have a member without a mandate.

The table is about the estimates. Times are from 32 shared
cores at a load average near 85. `B` stands for `go run ./bench/netting -liquidity-range 0 -advice 200`.

| Book | Command | Within 10% | Cleared / estimate | Time of a random firm |
|---|---|---|---|---|
| `tiered`, 906,000 open debts | `B -shape tiered -rate 30000 -participants 200000 -duration 120s -liquidity .1` | 199 of 200 | 0.86-1.09 | p50 25 µs, p99 96 ms |
| `sparse`, 92,000 open debts | `B -shape sparse -rate 10000 -participants 20000 -duration 10s -liquidity .25` | 198 of 200 | 0.93-1.10 | p50 0.15 ms, p99 3 ms |
| 300 random books of 6-35 firms | `go test ./internal/netting/finder -run AboutItsEstimate -v` | 294 of 298 | 0.85-1.10 | |

On 3,000 other such books, 98.5% of the estimates were within 10%, and the extremes were 0.10 and 2.46.

The five busiest firms of the `tiered` book, with 48,000 to 166,000 postings, took 0.6 to 1.2 s at a load average near 20. Four had an
estimate, each within 5% of what then cleared. Their answers were truncated, but for ten dealers a limit 80 times higher raised the best
estimate by at most 5%. Copying that book took 0.2 s in 65 parts, and indexing it 0.3 s.

## Audit

Memory follows open state: accounts, open obligations and cycles in flight, plus a fingerprint of each write and outcome. Old history is read
in step across the streams, so that only 10 s of cycles are held at once.

One goroutine receives each ledger's events, and another checks them; others decode a large batch ahead of it. The ledgers share only
the join of a cycle's legs, which is divided by submission ID.

| Case | Result |
|---|---|
| `cervane audit` of 4.1 million events of `sparse` traffic (258,000 cycles, 14 ledgers), three runs | 3.1-3.8 s; 2.1-2.5 µs of CPU for each event, with TLS, decoding, start-up and the final accounts |
| `go test -bench Auditor ./internal/operator/audit`: decoding and checks alone, 400,000 participants | 0.94 µs for each event |

Measured on a 32-core AMD EPYC that was shared with other load.

## Close of day

`go test ./internal/server/gateway -run '^$' -bench CloseDay -benchtime 1x` stores 3 million obligations of 40,000 members on the
standard profile, and settles 2 million. This is one run on a 32-core AMD EPYC machine that other work overloaded threefold.

| | Time | Notes |
|---|---|---|
| Close, with 5.1 million entries and 1 million unpaid debts | 44 s | 45 s of CPU and 363 MiB in the gateway; 252 MB of archive in all |
| Close that pays that million | 44 s | 46 MB of archive |
| camt.053 of an ordinary member; of the busiest, with 100,000 entries | 64 ms; 2.1 s | |
| Verification of both days | 56 s | |

A gateway holds the payments and the open debts of each ledger that it works on. With 5 million open debts on one, its peak was 991 MiB.

`cervane bench tiered --rate 15000 --duration 45s --close-at 22s` closes a day under traffic. In six runs beside a cluster without a close,
the close took 14 to 18 s, left the p99 latency unchanged, and raised the run's CPU time by 10 to 16%.

## Outage of one ledger

`go test ./internal/lab/sim -v -run Sweep -sweep`

| Outage of a whole ledger | Release is in time up to | Outcome is in time up to | Worst start |
|---|---|---|---|
| Its processes are down | 54.2 s | 56.2 s | Just after the first timeout |
| It runs, but is cut off | 55.4 s | 56.3 s | Just after the first timeout |

## Netting window

| Window | A generated minute: of the bound | Legs for each discharge | World-trade over 60 s: of the bound |
|---|---|---|---|
| 200 ms | 98.2% | 1.23 | |
| **350 ms** (default) | 98.2% | 1.12 | 90.9% |
| 2 s | 98.2% | 1.12 | 94.1% |
| 15 s | | | 97.2% |
| 60 s | 98.2% | 1.15 | 100.0% |

## Offline planning

| Backlog, on 6 cores of a busy machine | Of the circulation | Of the hop-limited bound | Time |
|---|---|---|---|
| Chains of unequal amounts: 300,000 debts, 100,000 firms | 90.7% | 99.8% | 13-15 s |
| Such chains: 3 million debts, 400,000 firms | 96.3% | No tighter bound | 237 s |
| 200,000 random debts among 20,000 firms | 67.8% | 99.5% | 11 s |
| 90,000 debts whose cycles all have 9 hops | 0% | The bound is 0 | 0.7-1.3 s |
| Generated day of 3 million obligations | 98.8% | Not computed | 34 s, 0.95 GiB |

## Memory of open obligations

Posts are accepted whether or not netting keeps up, until a limit on open obligations. Beyond it they get the
retryable `OVERLOADED` and change nothing. A gateway refuses likewise beyond 100,000 unanswered writes to a ledger.

| Live heap, with a pair for each debt | For each open obligation | For a full ledger of 25 million |
|---|---|---|
| A ledger's replica, with short IDs | 242 bytes | 6.3 GB |
| The same with the longest ID, reference and counterparty ID | 1,265 bytes | 33 GB |
| A finder | 168 bytes | 5 GB for each such ledger |

`go test ./internal/settlement/ledger ./internal/netting/finder -run DocumentedMemory -v` measures the middle column with 100,000
and 400,000 debts; the last is computed from its limits. A process also needs room for garbage, snapshots and a finder's plans.

## Storage

The range of three runs on a shared, busy AMD EPYC virtual machine with 32 cores and ext4. CPU time includes flushes,
merges and the kernel. The page cache was warm.

| Operation | Cost | Benchmark |
|---|---|---|
| Put of 60-250 bytes, 2.2 million keys | 3.8-4.0 us CPU | `Keys/tables -benchtime 18000x` |
| Get that misses | 0.38-0.40 us CPU | the same |
| Get that hits a table | 9-14 us CPU | the same |
| Appending records with S2 | 1.8-1.9 us CPU per KB | `Records/segments -benchtime 18000x` |
| Saving a 1 KiB entry, 45 logs at once | 172-184 us CPU | `Log/segments -benchtime 1000x` |
| Capturing the history for a snapshot | at most 0.3-0.7 ms | `Restart -benchtime 75000x` |
| Opening 1.7 GiB of history with 9 million keys | 47-66 ms | the same |

    CGO_ENABLED=0 go test ./internal/replication/storage -run '^$' -bench Keys/tables -benchtime 18000x

## Import

3,000,000 rows take 19 s and 640 MB, and as long when repeated (standard profile, 32-core AMD EPYC shared with other
load). The file is from `cervane workload generate --backlog 3000000 --rate 1 --duration 1s`.

## API

`go test ./internal/server/gateway -run '^$' -bench StoredDay -benchtime 10x` stores 3 million obligations of 40,000
participants on the standard profile, settles 2 million of them, and times each look-up through the SDK. These figures
are from one run on a lightly loaded 32-core AMD EPYC machine.

| Through one gateway | Rate | Gateway CPU |
|---|---|---|
| Posts on one `Writer` | 405,000/s | 3.6 µs each |
| Cycles of 4 hops on one `Submitter` | 30,600/s | 15.5 µs each |

| First page or single record | Mean | Slowest of 10 |
|---|---|---|
| `GetAccount`, `GetObligation`, `GetCycle` | 3 to 6 ms | 8 ms |
| Unfiltered lists, recent cycles, overdue legs, a participant's accounts, `GetClusterStatus` | 3 to 6 ms | 9 ms |
| Obligations by ID alone; a participant's open ones; the busiest participant's settled ones | 7 to 13 ms | 26 ms |
| Statement of an ordinary participant | 12 ms | 20 ms |
| Statement of the busiest participant | 85 ms | 101 ms |
| An ordinary participant's obligations, closed ones included | 71 ms | 82 ms |
| An ordinary participant's cycles | 117 ms | 131 ms |

The last two scan history, which has no index by participant. Each page scans a bounded part of it.

## Stale cycles

With 30 changes/s, `cervane bench peak` had 0.085% of its cycles refused as stale over an hour.
The generator aims its changes at debts posted within the last second. A change that is inside its ledger's commit delay
when the cycle is planned cannot be seen in time.
