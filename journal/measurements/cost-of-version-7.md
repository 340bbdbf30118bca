# What version 7 and the log archive cost in speed

54853e36 has the log archive on by default, the restructured ledger, gateway and shard, and the rules of version 7.
Release 0.4.0 is 93efd433.

- **At 210,000 postings/s on one machine, the log archive causes a regression.** The p99 is 3.8 to 13.1 s in six runs, against
  1.3 to 1.9 s for 0.4.0, and groups detach from the archive in every run.
- With `archive_count=0`, 54853e36 has no measurable cost against 0.4.0 at that rate.
- At 120,000 postings/s with the archive, the p99 is 1.3 s and no group detaches.
- On `tiered-peak`, the archive meets its latency target (under 15 ms of p50). Its median CPU cost is 11%, which misses the target of 8%.

## Method

Each comparison ran on a new virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else; its host had other tenants.
All nodes, the archive and the load generator shared it and its one file system. The two commits ran alternately, three times each,
without a warm-up. Every run is listed, in order, and all 30 audits passed.

```sh
cervane bench tiered-peak --duration 30s --seed 70913 --json --data-directory d
cervane bench tiered --rate 210000 --duration 40s --set shard_count=2 --defer-audit --seed 70913 --json --data-directory d
cat d/*/nodes/*/node.log | grep -c 'continuing without the log archive'   # the detachments of one run
```

Rates and cores are those of `steady_state`, from second 2. Latency runs from posting to SETTLED and covers the whole run.
Disk use is `du` of the data directory after the run.

## First comparison: 0.4.0 against the defaults

The machine's CPUs waited 16, 36 and 2 s for the host during the rounds of 0.4.0, and 4, 42 and 24 s during those of 54853e36.

| `tiered-peak`, 30 s | 0.4.0 | 54853e36 |
|---|---|---|
| Obligations discharged per second | 1,589; 1,589; 1,586 | 1,586; 1,586; 1,587 |
| p50, ms | 790; 791; 786 | 790; 793; 793 |
| p99, ms | 1,045; 1,044; 1,043 | 1,047; 1,050; 1,047 |
| Cores | 2.47; 2.26; 2.21 | 2.57; 2.61; 2.41 |
| Cores of the archive process | | 0.13; 0.13; 0.12 |
| Peak memory, MiB | 5,179; 5,219; 5,265 | 5,459; 5,429; 5,413 |
| Detachments | | 0; 0; 0 |

The median of the cores is 14% higher; the three pairs differ by 4%, 15% and 9%.

| `tiered`, 210,000 postings/s, 40 s | 0.4.0 | 54853e36 |
|---|---|---|
| Obligations discharged per second | 145,401; 143,133; 145,607 | 116,164; 139,403; 126,103 |
| p50, ms | 876; 886; 833 | 2,795; 980; 1,077 |
| p99, ms | 1,333; 1,912; 1,252 | 13,063; 3,893; 8,759 |
| Maximum, ms | 1,714; 2,521; 1,619 | 24,741; 4,910; 17,365 |
| Refused cycles | 0; 0; 0 | 92,004; 0; 5,803 |
| Cores | 15.90; 14.91; 13.69 | 14.47; 15.94; 14.96 |
| Cores of the archive process | | 0.57; 0.59; 0.51 |
| CPU for each posting, µs | 77; 72; 66 | 86; 78; 82 |
| History for each posting, bytes | 681; 685; 686 | 777; 714; 742 |
| Peak memory, MiB | 16,163; 16,149; 15,910 | 20,993; 18,546; 19,726 |
| Disk use, MiB | 10,761; 10,644; 10,537 | 18,169; 17,743; 17,765 |
| Detachments, of 16 groups | | 48; 33; 45 |
| Second of the first detachment | | 20; 20; 26 |

Of the 126 detachments, 120 logged "the archive has not responded within 300ms", 5 "the archive does not respond", and 1 a back-off
after repeated stalls. They come in bursts of up to 16 in one second. The reasons for the refused cycles were not recorded.

## Second comparison: the archive against the rest

The seed was 70914. Each round ran 0.4.0 and then five cases on 54853e36, always in the order of the tables below. The CPUs waited
at most 10 s for the host in a round. No cycle was refused.

| `tiered`, 210,000 postings/s, 40 s | 0.4.0 | `archive_count=0` | `archive_count=1` |
|---|---|---|---|
| Obligations discharged per second | 145,267; 145,792; 145,565 | 145,843; 145,639; 145,923 | 145,837; 134,607; 145,979 |
| p50, ms | 914; 844; 862 | 843; 846; 824 | 1,156; 991; 951 |
| p99, ms | 1,593; 1,348; 1,337 | 1,268; 1,518; 1,229 | 5,935; 6,771; 3,789 |
| Maximum, ms | 2,150; 1,855; 1,914 | 1,608; 2,150; 1,467 | 12,564; 10,418; 5,030 |
| Cores | 14.56; 13.57; 13.25 | 14.47; 13.04; 13.25 | 15.76; 13.75; 14.96 |
| Cores of the archive process | | | 0.69; 0.51; 0.59 |
| CPU for each posting, µs | 71; 65; 64 | 69; 62; 64 | 75; 71; 72 |
| History for each posting, bytes | 698; 709; 706 | 694; 705; 702 | 736; 732; 721 |
| Peak memory, MiB | 16,575; 16,098; 16,041 | 16,200; 16,199; 15,965 | 20,136; 18,045; 18,806 |
| Disk use, MiB | 10,859; 10,651; 10,585 | 10,699; 10,585; 10,534 | 17,681; 17,646; 17,327 |
| Disk use of the archive, MiB | | | 4,564; 4,464; 4,612 |
| Disk writes under load, MiB/s, in samples of 5 s | 427-491 | 430-504 | 514-929 |
| Detachments | | | 21; 31; 17 |

| `tiered --duration 40s --defer-audit`, 120,000 postings/s, one shard | `archive_count=1` |
|---|---|
| Obligations discharged per second | 80,688; 80,502; 80,634 |
| p50; p99, ms | 847, 844, 849; 1,293, 1,286, 1,260 |
| Cores | 9.21; 8.75; 9.39 |
| Peak memory, MiB | 12,624; 12,531; 12,570 |
| Disk writes under load, MiB/s | 371-443 |
| Detachments | 0; 0; 0 |

| `tiered-peak`, 20 s | `archive_count=0` | `archive_count=1` |
|---|---|---|
| p50, ms | 791; 789; 792 | 790; 786; 792 |
| p99, ms | 1,041; 1,041; 1,042 | 1,041; 1,043; 1,042 |
| Cores | 2.24; 2.05; 2.09 | 2.33; 2.25; 2.54 |
| Cores of the archive process | | 0.12; 0.11; 0.13 |
| Peak memory, MiB | 5,197; 5,243; 5,267 | 5,341; 5,347; 5,312 |
| Detachments | | 0; 0; 0 |

The median of the cores is 11% higher, but the pairs differ by 4%, 10% and 22%, so three runs bound the cost only roughly. The archive
process alone adds 5 to 6%.

## What is not known

- **Why the archive stalls.** In all six runs at 210,000 postings/s, the p99 of the sampled seconds 4, 9 and 14 is at most 1.27 s, so the
  stalls begin later. The archive process averages under one core. The shared disk is a hypothesis: the write rate is higher with the archive,
  although `dd` with direct I/O wrote 3 GiB at 1.3 to 2.6 GB/s on the idle disk. Fsync latency was not recorded. A run with the archive
  on its own disk, and one with `archive_count=2`, would test it.
- **The other disk space.** The replicas use about 2.4 GiB more with the archive. `limitCompactionForArchive` retains more log, but its share was not measured.
- **The highest rate with the archive.** Rates between 120,000 and 210,000 postings/s, and runs longer than 40 s, were not measured.
  The 146,000 obligations/s of these runs include the first minute, and do not compare with the 155,000 of five-minute runs, which start at second 60.

## An earlier measurement on planted chains

On 746ee3b1, `cervane replay` of a day from `workload generate --rate 2000 --duration 25s` ran alternately with `archive_count=0` and `1`.
The archive wrote 2.7 MB/s.

| | `archive_count=0` | `archive_count=1` |
|---|---|---|
| p50, ms | 787; 787; 786 | 789; 792; 790 |
| p99, ms | 1,113; 1,120; 1,112 | 1,113; 1,115; 1,119 |
| Cores | 3.11; 3.41; 3.15 | 3.40; 3.55; 3.24 |
