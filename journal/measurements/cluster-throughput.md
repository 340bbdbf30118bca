# From the baseline to ten times the peak

## Problem

The [baseline](baseline.md) holds the peak at a p99 of 2.2 s, and falls behind at ten times that rate. Figures are from a
32-core virtual machine; other load on its host changed some by a third, so compare only those that are given together.

## Changes

| Change | Gain |
|---|---|
| Optimistic reservation (bf9be87) | Peak p99 2,367 to 1,070 ms |
| Watcher polls 1 s apart, not 250 ms (524f868) | They were 1.2 of an idle cluster's 2.1 cores; not timed alone afterwards |
| Transparent huge pages, alone | Peak cores 8.5/7.4, 8.0/7.3, 7.2/6.8; settlement 33,996/35,867, 38,344/41,339, 42,510/45,818 cycles/s; 0.3 GiB more. The first version allocated 4 GiB at once and failed on small machines (replaced in 5110798) |
| [Finder prefetch and parallel search](finder-throughput.md) (e5544ce) | From 7,000-10,000 cycles/s under other load to 74,713, 80,430 and 81,277 obligations/s for 20 s; p99 7,327, 1,471, 1,136 ms |
| Ledger message reuse, with unrelated changes (f227359 to be3ea8f) | Settlement 36,518/38,479, 40,645/42,723, 44,043/48,326 cycles/s |
| Three shards, 40,000 in flight | 51,207, 55,416, 62,904 cycles/s |
| [Ledger prefetch](../decisions/ledger-state.md) (89a5316) | 9.6 to 6.3 us a leg; not timed alone on a cluster |
| [Refusing at the gateway](../decisions/overload.md) (1b23ccd) | Settled under overload: 63, 61, 50% to 87, 90, 87%. Refusal p99 16-21 s to 101-150 ms, partly because the runner no longer retries OVERLOADED |
| Larger search batches (8c586a3, reverted) | 3-minute p99 from 75 and 79 s to 50 s, but p50 from 855 and 828 to 1,077 ms. A second run: 77,690/s, p50 1,431 ms, p99 86 s. Both on another machine of the same type; see [finder-throughput.md](finder-throughput.md) |

## Settlement settings

One run each, in cycles/s, at d63f41c; the last column at b264e7b with 40,000 and 100,000 in flight.

| Cervane, `batch_window` | 15 ms | 30 ms | 50 ms | 100 ms |
|---|---|---|---|---|
| 8 cores, 30,000 in flight | 17,881 | | 18,430 | 31,893 |
| 32 cores, 4 shards, 90,000 in flight | 48,784 | 49,774 (3 shards) | 73,382 | 85,161 |

The four figures under 50,000 in the first three columns come from runs in which the host withheld 39-48 CPU seconds,
against 4-7 for the others, so the window's own gain is not known.

| PostgreSQL, in flight | 10,000 | 40,000 | 80,000 |
|---|---|---|---|
| 8 cores | 39,111 | 52,395 | 58,003 |
| 32 cores, 1 / 2 / 3 connections a ledger | | 70,215 / 59,171 / 40,007 | - / 76,961 / - |

Neither sweep reached a maximum: both systems still gained from larger batches, at more latency.

## Peak settings

Three alternating rounds of 12 s at b264e7b, on a busy host. No default changed.

| Variant | Cores | p99, ms |
|---|---|---|
| Default | 9.3, 9.1, 8.9 | 1,011, 1,005, 1,004 |
| `GOMAXPROCS=2` | 8.5, 8.7, 8.3 | 1,014, 1,008, 1,002 |
| `GOMAXPROCS=1`, too few for x10 | 7.1, 7.1, 7.0 | 1,016, 1,012, 1,006 |
| `batch_window=20ms` | 7.4, 6.5, 6.6 | 1,066, 1,037, 1,050 |
| `netting_window=300ms`, which risks [slicing chains](../decisions/netting-window.md) | 9.6, 9.4, 8.7 | 1,000, 991, 993 |

## Separate machines, at 89a5316

- x10 for 60 s: 81,665 obligations/s, p99 2,103 ms. Outcomes stalled twice for about 1 s; the cause was not found.
- Four shards with 160,000 in flight are past saturation: 120,241 cycles/s and 4% refused, against 132,867 with 100,000.

## A run that gave no result

The cost of metrics and the console was to be measured inside a full x10 at 8c586a3, by scraping and polling in alternate
periods of 5 s. Other jobs started on the machine (load average over 40), the rate fell as low as 16,000 obligations/s, and
the run was stopped after 330 s, before its audit. A repetition without those jobs held 81,138/s.

## Wrong guesses

- *20 s of x10 stand for 3 minutes.* All tuning used short runs, with a p99 of 1.04 s. The first full run had 75 s. Each
  second's own p99 stayed under about 20 s, because it counts only the cycles that settle in that second.
- *The finder's cost is the search.* It was 75% applying events.
- *A refusal is cheap.* A logged one uses the goroutine that limits capacity.
- *Twice PostgreSQL is a matter of tuning.* It allows 65-85 us a cycle, and one unreplicated copy already needs 96.
- *PostgreSQL's best is at 10,000 in flight.* It is 48% faster at 80,000.

## Results of the first release

All on equal chains, with the method of [docs/performance.md](../../docs/performance.md). `x10` then lasted 3 minutes, and
`failover` used chains. Each run passed its audit unless noted.

### One machine

| `cervane bench` | Target | Measured | Verdict | Commit |
|---|---|---|---|---|
| `peak --duration 20s` | p99 <= 1.0 s, 6 cores | 999, 1,001, 1,006 ms; 6.2, 6.1, 6.3 cores; 4.5 GiB | **Missed** narrowly | 7459df7 |
| `peak --duration 60m --set history_retention=5m`, on 8 cores | The same, flat memory, bounded disk | 1,262 ms, 5.7 cores. At minutes 10, 30, 60: memory 7.0, 7.7, 7.9 GiB; disk 14.7, 16.0, 16.4 GiB | p99 **missed**; growth slows | 23dff3e |
| `x10` | 80,000 obligations/s, p99 <= 1.5 s, 32 GiB | 81,448, 81,272/s; p50 855, 828 ms; p99 75, 79 s; 28.8, 28.3 GiB. A third run was stopped after 290 s, before its result | Rate and memory met, p99 **missed** | b264e7b, 8a0f1e0 |
| `x10 --duration 20s` | The same | 81,484, 81,222, 81,438/s; p99 1,039, 1,043, 1,048 ms; 17.3 cores; 18 GiB | Met, for 20 s | 7459df7 |
| `settlement` | Twice PostgreSQL | 0.55 times on 8 cores, 1.1 times on 32; see below | **Missed** | b264e7b |
| `hub --duration 12s` | 90% of even traffic | 100.0% in one run, at the x10 rate and so below saturation | Met | 9bd3c5c |
| `failover --duration 24s` | No cycle delayed by over 2 s | Longest latency: no fault 1.1 s; ledger leader killed 1.1 s; coordinator leader 1,717, 1,704, 1,805 ms | Met | 9bd3c5c |
| `overload --duration 12s` | 90% of capacity settles; quick refusals; bounded memory | 86.9, 90.3, 86.9% of 54,000-56,000 cycles/s; refusal p99 150, 105, 101 ms; 8.8 GiB | **Missed** in two runs | b264e7b |
| `restart` | 10 s with 3 million open | Replica 0.5 s; finder 5.4, 5.3, 5.2 s; every node 6.6, 6.4, 6.2 s | Met | 9bd3c5c |
| `recovery`, on 8 cores, one run | No cycle delayed by over 2 s | Longest latency: no fault 1,084 ms; a process killed 1,117-1,818 ms; paused 1,572-2,599 ms. Throughput back within 1 s | Met | e8bcfa6 |
| `outage`, on 8 cores, one run | Other ledgers keep their p99 | 763 ms before, 769 ms during; refusal p99 576 ms | Met | e8bcfa6 |
| `x10 --backlog 0 --duration 15s`, without and with the console open in Chromium and every node scraped each 5 s | Loses under 3% | 81,119 and 81,189; 81,482 and 81,560; 81,631 and 81,688/s. Cores: 19.0 and 18.7; 18.3 and 19.1; 18.5 and 18.9 | Met, below saturation | 8c586a3 |

`x10 --rate 30000 --duration 20s` discharges 101,872 obligations/s at a p99 of 16 s (8a0f1e0, one run): that is saturation.

#### Against the baseline

Commit 10644c3 and commit 7459df7, alternating on the same three seeds, 20 s each.

| Figure | Baseline | Now | Ratio of medians |
|---|---|---|---|
| `peak`, p99 | 2,221, 2,199, 2,221 ms | 999, 1,001, 1,006 ms | 0.45 |
| `peak`, cores | 9.2, 7.7, 7.8 | 6.2, 6.1, 6.3 | 0.79 |
| `peak`, value cleared | 100% | 100.2, 100.4, 100.2% | 1.00 |
| `x10 --rate 22000`, obligations/s | 43,600, 48,500, 47,200 | 81,484, 81,222, 81,438 | 1.7 |
| The same, p99 | 6.4, 9.2, 9.6 s and rising | 1,039, 1,043, 1,048 ms | |

The baseline falls behind at x10. It was stopped after 12 to 19 s of traffic, without an audit; its figures are the mean
after the first second, and the last second's p99.

#### Against PostgreSQL

[bench/postgres](../../bench/postgres/README.md) is one unreplicated server. Each row is the best setting tried, in a single
run of 8 to 10 s under `taskset`. Cervane ran `bench settlement --defer-audit --set batch_window=100ms`.

| Cores | System | Settings | Cycles/s | p99 | Cores used |
|---|---|---|---|---|---|
| 8 | PostgreSQL | `-concurrency 80000` | 58,003 | 2.5 s | 7.7 |
| 8 | Cervane | `--concurrency 40000` | 31,893 | 1.7 s | 6.5 |
| 8 | Cervane, unreplicated | `--concurrency 30000`, `replica_count=1`, `batch_window=50ms` | 48,129 | 0.8 s | 4.6 |
| 32 | PostgreSQL | `-concurrency 80000 -connections 2` | 76,961 | 2.8 s | 15.7 |
| 32 | Cervane | `--concurrency 100000`, `shard_count=4`, `gateway_count=2` | 85,161 | 1.6 s | 26.4 |

### Separate machines

One node on each machine, with 4 cores (8 for finders, gateways and the client) and a round trip of at least 2 ms.
One run each, with `cervane bench CASE --cluster FILE`.

| Case | Measured | Verdict | Commit |
|---|---|---|---|
| `x10 --duration 60s`, 49 machines | 81,665 obligations/s, p50 870 ms, p99 2,103 ms, 23.7 cores, 23.3 GiB | Rate met, p99 **missed** | 89a5316 |
| `x10`, 49 machines, with [larger search batches](finder-throughput.md) than the default and 2 cores for each ledger replica | 82,841 obligations/s, p50 1,026 ms, p99 4,323 ms, 26.1 cores, 30.6 GiB | Rate met, p99 **missed** | 8c586a3 |
| `settlement --defer-audit --duration 15s`, standard commit delays, 4 gateways | 1, 2, 4 shards: 48,715, 84,252, 132,867 cycles/s, with 40,000, 80,000, 100,000 in flight; p99 1.1, 1.7, 1.1 s | 100,000 met; 2.7 times on 4 shards is **not linear** | 89a5316 |

### Roofline

At x10, each stage's work times its unit cost from a microbenchmark or profile, beside what the cluster used over 3 minutes.

| Stage | Work each second | Unit cost and its journal entry | Computed | Measured |
|---|---|---|---|---|
| Ingest | 92,000 posts | 3.6 us ([gateway](../decisions/gateway-data-path.md)) | 0.3 cores | Gateway: 1.2, with its streams |
| Finder | 92,000 posts, on one goroutine | 40 cache lines: 1 us overlapped, 9-13 us in sequence ([finder](finder-throughput.md)) | 0.1 to 1.2 cores each | Both finders: 2.9 |
| Coordinator | 22,000 cycles, 3 replicas | 19 us ([coordinator](coordinator-throughput.md)) | At most 1.3 cores | 2.9 |
| Ledger | 88,000 legs, 3 replicas | 6.3 us ([ledger](../decisions/ledger-state.md)) | 1.7 cores | 13.3, with the next four rows |
| Raft log | 4,500 syncs | 170-290 us ([log](../decisions/log-storage.md)) | 1 core | |
| History | 620,000 puts | 4.2 us ([history](../decisions/history-layout.md)) | 2.8 cores | |
| Event streams | 2.5 MB on 42 replicas | 1.8 us a kB to store ([history](../decisions/history-layout.md)) | 0.2 cores | |
| Watcher | 182 polls | 1.2 cores at four times that rate ([ledger](../decisions/ledger-state.md)) | 0.3 cores | |

The ledgers use about twice the sum of their rows. Their profile is flat and led by cache misses: 42 replicas share one cache.

### Bottlenecks of the misses

- **x10, p99.** The finder's one planning goroutine both applies events and waits for searches, and saturates. Chains of equal amounts stay
  on time, but searches through the growing residue queue up, and 8% of the cycles settle in the minute after the traffic.
- **Settlement.** Three replicas each execute every leg and write its events and history: 200 to 310 us a cycle in all,
  against PostgreSQL's 130 to 200. Unreplicated, Cervane needs 96 us.
- **Peak.** Latency is mostly commit delays in sequence. A longer `batch_window` saves CPU and adds latency.
- **Overload.** The likely cause, not confirmed: 75,000 cycles in flight cost more each than the 40,000 of the capacity
  run, and the load generator takes another core.

### Caveats

- The generator posts a chain within 200 ms, which favours the finder. Over 2 s, a discharge takes 2.05 legs instead of
  1.21 ([workload-shape.md](../decisions/workload-shape.md)).
- Short runs understate the work, because the residual graph grows: the hour's mean is 2,925 cycles/s for 2,000 chains/s.
- The 3 million open obligations close no cycle. `--mix-backlog` was not timed.
- `failover` has only chains of equal amounts and no backlog. Submitted cycles pay in instalments and close no obligation.
