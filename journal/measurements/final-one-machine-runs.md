# The final runs on one machine

These are the runs behind [performance.md](../../docs/performance.md#results). Each section had a fresh virtual machine with 32 cores and 79 GiB of free disk, on a host with other tenants.
Builds had `CGO_ENABLED=0`. Old and new ran alternately with the same `--seed`. Every audit and verification passed. A cell has one value for each seed, in order; latencies are in ms and cover the whole run.

`SETTLEMENT` stands for `taskset -c 0-7 cervane bench settlement --defer-audit --concurrency 80000 --set batch_window=50ms --set fast_history=true --set snapshot_bytes=1073741824`.

## Against the baseline and PostgreSQL

At 93924016, with seeds 48101 to 48103.

| Command | Code | Result |
|---|---|---|
| `cervane bench peak --duration 15s` | 10644c3 | p50 1,295, 1,292, 1,293; p99 2,209, 2,213, 2,189; 9.69, 8.97, 8.55 cores; 4.2, 4.1, 4.3 GiB |
| | New | p50 517, 521, 515; p99 920, 928, 923; 3.03, 3.64, 2.46 cores; 6.4, 6.2, 6.5 GiB |
| `taskset -c 0-7 postgres -duration 25s -concurrency 80000` | bench/postgres | 54,302, 63,459, 49,963 cycles/s; p99 2,095, 1,889, 2,547 |
| `SETTLEMENT --duration 25s` | New | 49,258, 57,666, 76,364 cycles/s; p99 2,717, 2,143, 1,554 |

That is 1.06 times PostgreSQL by medians, and 0.91, 0.91 and 1.53 by pairs. [Earlier comparisons](postgres-comparison.md) gave 1.20 and 1.86. I suspected a regression, but the next section shows none
against release 0.4.0. Release 0.3.0, which gave 1.8, was not run again.

## Against release 0.4.0

At c5ed232a and 93efd433, with seeds 48201 to 48203.

| Command | Code | Result |
|---|---|---|
| `cervane bench idle --duration 10s` | 0.4.0 | 0.72, 0.69, 0.66 cores |
| | New | 0.73, 0.83, 0.74 cores |
| `cervane bench tiered-peak --duration 20s` | 0.4.0 | p50 792, 789, 794; p99 1,044, 1,046, 1,046; 2.54, 2.34, 2.24 cores; 31.51, 31.11, 32.12% of the value cleared |
| | New | p50 372, 370, 375; p99 565, 567, 567; 2.36, 2.54, 2.48 cores; 31.46, 31.12, 32.09% |
| `cervane bench tiered --rate 210000 --set shard_count=2 --defer-audit --duration 20s` | 0.4.0 | p99 1,250, 1,245, 1,240; 72.2, 70.3, 68.7 us a posting; 13.9, 13.9, 13.8 GiB; 53.12, 52.40, 52.87% |
| | New | p99 1,167, 1,159, 1,159; 73.6, 71.3, 70.9 us; 14.6, 14.5, 14.6 GiB; 53.11, 52.38, 52.87% |
| `SETTLEMENT --duration 12s` | 0.4.0 | 76,368, 63,463, 76,878 cycles/s; p99 1,437, 1,763, 1,430 |
| | New | 67,712, 78,372, 77,054 cycles/s; p99 1,703, 1,541, 1,414 |

Release 0.4.0 took 60 to 68 us a posting on an earlier machine, so this one was slower.

## Five minutes

`cervane bench tiered --rate RATE --set shard_count=2 --defer-audit --data-directory DIRECTORY`, once on each of two machines. `DIRECTORY` was on a tmpfs, for the load generator's acknowledgements, and
`DIRECTORY/tiered/nodes` was a symbolic link to the disk. Both runs left 8 GiB free, so the disk cannot hold five minutes at the target's rate.

| Rate | Commit, seed | Discharges/s | p50, p99, max | p99 from second 60 | Cores | us a posting | GiB | Ledger 1's apply loop; archive's log; planning |
|---|---|---|---|---|---|---|---|---|
| 315,000 | 65b8ab5f, 48301 | 233,540 | 995, 5,939, 8,071 | 6,079 | 22.6 | 71.9 | 37.8 | 80%; 72%; 70% |
| 300,000 | 02f7a50f, 48401 | 222,334 | 835, 1,505, 2,723 | 1,422 | 21.1 | 70.5 | 33.9 | 73%; 69%; 59% |

At 315,000, the worst second's p99 stayed within 1.3 to 2.0 s until second 195, and then rose to 7.3 s. The cause is not established. At 300,000 it was 1.3 to 2.1 s, without a trend.
So neither run meets 1.5 s over its whole length. d0777225 had 1.27 s at 300,000, on 20.2 cores of another machine; the two commits did not run alternately, so a regression is not excluded.

Three alternating pairs of 60 s at 300,000, with seeds 10460 to 10462, show none in the first minute. The host withheld 69 s of CPU time in the first run of 820080b2, and at most 2.3 s in the others.

| Commit | p99 | us a posting | GiB |
|---|---|---|---|
| 820080b2, shortly after d0777225 | 3,887, 1,277, 1,230 | 74.2, 63.7, 62.2 | 24.8, 22.5, 22.3 |
| 02f7a50f | 1,238, 1,237, 1,686 | 63.1, 61.3, 60.8 | 19.9, 19.8, 20.6 |

## Single runs at 02f7a50f

They followed the run at 300,000 on its machine.

- `cervane bench scarce --duration 12s --seed 48403`: p99 1,930 and max 13,017 from funding.
- `cervane scenario slow-client-site --seed 48402` **failed**: a ledger settled nothing for 2,754 ms, until second 13, where the limit is 2 s. The p99 was 856 ms again in second 24.

Three more ran once each on another idle machine with 32 cores, with `--set shard_count=2 --defer-audit`. Their audits passed.

- `cervane bench failover --rate 240000 --duration 24s --seed 10451`: the longest cycle took 1,408 without a fault, and 1,389, 1,509 and 1,772 after the kills of a ledger's leader, a shard's leader and the finder.
- `cervane bench posting-overload --rate 300000 --duration 28s --set gateway_count=2 --seed 10452`: 240,700 discharges/s at twice the rate, where d0777225 had 285,000 on another machine. The worst second's p99 was 3,401, and the peak memory 23 GiB.
- `cervane bench sparse --duration 40s --seed 10453`: p99 1,037 and 135 us a posting, but only 49,400 discharges/s, because its chains had yet to close. Memory and the disk's rate were still rising. Earlier, longer runs saturated one machine at 270 us.

Not run again: `x10` and `bursts`, whose figures are from d0777225.
