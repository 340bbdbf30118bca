# Every cluster benchmark up to release 0.3.0

[docs/performance.md](../../docs/performance.md) has the method. [where-the-time-goes.md](where-the-time-goes.md) has later runs on separate machines.

A cell with several values has one for each run, in order.

| `cervane bench` | Target | Runs | Verdict | Commit |
|---|---|---|---|---|
| `tiered --rate 210000 --set shard_count=2 --defer-audit` | p99 <= 1.5 s | 155,368, 155,435, 155,280 obligations/s; 108,384, 108,758, 108,757 cycles/s; p99 1,316, 1,281, 1,269 ms; 17.4, 16.9, 16.4 cores; 25.7, 25.5, 25.9 GiB. Steal 1,135, 648, 144 s. The third also closed a day (`--close-at 30s`), which took 198 s | Met | 893378f |
| The same with `--rate 275000` | 200,000 obligations/s, p99 <= 1.5 s | 204,097, 204,024, 202,633, 201,660 obligations/s; 135,797, 137,710, 136,291, 130,184 cycles/s; p99 1,740, 3,127, 4,215, 9,391 ms; 21.3, 17.2, 16.2, 17.4 cores; 31.4, 32.6, 32.4, 33.9 GiB; 606 bytes of history a posting. Steal 1,310, 40, 55, 696 s. The last three ran on another machine | Rate met, p99 **missed** | 893378f |
| `tiered --rate 440000` on 23 machines; `--rate 500000` on 24 | 500,000 obligations/s, p99 <= 1.5 s | 327,700 obligations/s at a p99 of 1.25 s; 371,900 at 1.62 s. At 680,000 and 690,000 postings/s the audit fell behind | **Missed** | b27ac65 |
| `tiered --rate 285000` on 10 machines | | 211,300, 212,200 obligations/s; p99 1.55, 3.86 s | | b27ac65 |
| `scarce --rate 120000 --defer-audit` | p99 <= 1.5 s once fundable; at most 1.2 cycles a discharge | 84,535, 83,237, 83,193 obligations/s; 68,735, 69,847, 70,031 cycles/s; once fundable p99 9,463, 1,489, 1,410 ms and max 168, 85, 135 s. Steal 1,279, 43, 4 s | Cycles met; p99 met in two of three | d2a7c9b |
| The same | | 83,302 obligations/s; 69,725 cycles/s; once fundable p99 1,474 ms and max 48 s; 11.0 cores. Steal 88 s | Met in one run | 893378f |
| The same with `--liquidity 0.02 --liquidity-range 0.03` | p99 <= 2 s once fundable | 79,989 obligations/s; 73,401 cycles/s; once fundable p99 1,810 ms and max 137 s; 12.9 cores | Met in one run | 88ead6c |
| `scarce` | p99 <= 2 s once fundable | 19,100 obligations/s; once fundable p99 1,411 ms and max 84 s | Met in one run | 39c3041 |
| `scarce` at 2-5% for 30 minutes, one replica | A flat cost of a posting | The finder grew from 0.7 to 3.8 cores; once fundable p99 4.2 s | **Missed** | 39c3041 |
| `sparse --set shard_count=2 --defer-audit` | 80,000 obligations/s, p99 <= 1.5 s | p99 1.4 s at second 40 and 20 s at second 152, when it was stopped without an audit | **Missed** | 88ead6c |
| `x10`; `x10-mixed` | p99 <= 1.5 s; no growing queue | 86,540; 92,063 obligations/s; p99 1,172; 1,180 ms; 9.1; 11.4 cores | Met in one run each | d2a7c9b |
| `bursts` | p99 <= 1.5 s | p99 1,221 ms; max 1,500 ms | Met in one run | d2a7c9b |
| `posting-overload --rate 260000 --duration 120s --set shard_count=2 --defer-audit` | 90% of capacity; bounded memory | 184,453, then 211,661 obligations/s; memory rose from 12 to 25 GiB | Rate met in one run; no bound shown | 39c3041 |
| `dense-import`, 1 minute | An unrelated pair within 2 s | Longest 2,106, 1,408 ms. Steal 6%, 0% | Met in one of two | 88ead6c |
| `failover`, 2 minutes | No delay above 2 s | Longest cycle for a ledger, a shard and the finder: 41, 53, 94 s; 1.5, 1.7, 2.0 s; 1.5, 1.5, 3.1 s. Steal 42%, 0%, 6% | Met in one of three | 88ead6c |
| Power loss at 352,000 postings/s on 22 machines, 56 s | The same | Longest cycle 1.95 s for ledger 1's leader, and 2.05 s for two shards' leaders; about 1.55 s without a fault | One run, without the finder | b27ac65 |
| `lag-recovery`, 80 s | No overload refusal; p99 <= 1.5 s | None; p99 1,018 ms, and 1.27 s in the worst second | Met in one run | 88ead6c |
| `competing-load`, 1 minute | Back within 3 s | 1 s; the worst second had a p99 of 3.4 s | Met in one run | 88ead6c |
| `reads` | Under 200 ms | p99 31 to 135 ms by kind, and at most 426 ms; 88,112 obligations/s at a p99 of 1,248 ms | Met at the p99, in one run | 39c3041 |
| `tiered-peak`, one hour, 8 cores | 3.5 cores; p99 <= 1.05 s; flat memory | 2.35, 2.63, 3.04 cores; p99 1,043, 1,105, 1,047 ms; memory rose from 4.1 to 6.3 GiB with the 2.75 million open debts | p99 met in two of three; memory **missed** | 39c3041 |
| `idle`, 10 minutes, 2 cores | 0.5 cores; flat memory | 0.60, 0.70, 0.68 cores; 236, 219, 231 MiB gained | **Missed** | f22cf3f |
| `settlement` on 1, 2 and 4 shards, separate machines, 30 s | 3.6 times on 4 | 157,182, 138,189, 166,503; 280,006, 315,929, 291,527; 462,380, 470,349, 582,828 cycles/s | Met in one of three | f22cf3f |
| `settlement --duration 60s --defer-audit --concurrency 80000`, with `batch_window=50ms`, `fast_history=true` and `snapshot_bytes=1073741824`, on 8 cores | Twice PostgreSQL | 84,053, 86,262, 94,243 cycles/s; p99 1,748, 1,827, 1,897 ms | **Missed**: 1.8 times | 7ea7392 |
| PostgreSQL with `-duration 60s -concurrency 100000`, on 8 cores | | 45,756, 46,295, 47,399 cycles/s; p99 3,207, 3,189, 3,219 ms. A later run with 80,000 gave 48,320 | | 7ea7392 |

Runs last 5 minutes unless they say otherwise. "Steal" is the CPU time that the host withheld. PostgreSQL's rate on this machine varies between
46,000 and 64,000 with the host's load, so only alternating runs compare. The maxima of `scarce` are mostly cycles that wait for the dust rule.
journal/decisions/several-runners.md has the layouts of the separate machines. There, ledger 1's live audit handles about 500,000 of
the cluster's postings a second; at 690,000, its apply loop is half busy, and the finder's planning goroutine three quarters.

`peak`, `hub`, `overload`, `restart`, `recovery`, `takeover`, `ledger-takeover` and `outage` have no current full-length result.

## Release 0.4.0 compared with 0.3.0

`cervane bench tiered --seed 1 --duration 45s` ran alternately on 0.3.0 and d095af6c, three times each. Both discharged 81,300 obligations/s at a p99
of 1.2 s. The medians of d095af6c have 8% more CPU time and 7% more history for each posting. Its highest rate has not been measured.
journal/measurements/cost-of-version-6.md has each run.
