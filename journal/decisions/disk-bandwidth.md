# The disk limits the main job on one machine

## Problem

With the log archive, `tiered` at 210,000 postings/s had a p99 of 4 to 13 s and up to 48 detachments
([cost-of-version-7.md](../measurements/cost-of-version-7.md)). Without it, throughput levelled off near 340,000 postings/s with 19 of 32 cores busy.
Both have one cause.

All runs used a virtual machine with 32 cores and one virtual disk (ext4 without a journal), on a host with other tenants.
They ran `cervane bench tiered --set shard_count=2 --defer-audit`, and were stopped before the audit. A script sampled `/proc/diskstats`, the metrics, and the
`fdatasync` of a file of its own. Each row is one run. A p99 is that of the worst second.

## Cause

| 40 s on 269d7db9, 210,000 postings/s | Writes before the stall, MiB/s | The stall begins, s | Writes in it | Mean log write in it, ms | p99, s | Detachments |
|---|---|---|---|---|---|---|
| Default | 570-640 | 24 | 440-530 | 45-189 | 8.4 | 17 |
| Default | 590-650 | 16 | 490-545 | 35-144 | 9.7 | 38 |
| The archive removes no file | 590-640 | 16 | 460-520 | 33-141 | 7.2 | 32 |
| The archive takes no snapshot | 520-570 | 28 | 480-510 | 9-66 | 3.2 | 16 |
| The archive is on a tmpfs | 460-490 | 20 | 450-510 | 15-34 | 1.8 | 0 |
| `archive_count=0` | 420-480 | 36 | 480 | 38 | 2.2 | 0 |
| 340,000 postings/s, `archive_count=0`, 48 s | 670-710 | 16 | 410-540 | 33-198 | 8.1 | |
| The same with every node on a tmpfs | | Never | | | 1.3 | |

A log write takes 2 ms outside a stall. In one, every process waits alike, also the script's own file (100 to 380 ms), and the device is 90 to 100% utilized.
On a second machine, 16 threads without Cervane wrote and synced blocks of 1 MiB at 700 MiB/s. The device followed for 6 s, and then fell to
290-440 MiB/s for 20 s. At 400 MiB/s it kept up, at 3 to 40 ms a write. So it accepts bursts, and sustains 400 to 500 MiB/s or less.
Release 0.4.0 wrote just that much, and the archive added 30%.

Wrong guesses: a connection or lock that snapshots share with appends (the tmpfs run has both), the discards of removed files (they are slow in
a stall, but it occurs without them), refills after a detachment (the stall comes first), and a serial stage at 340,000 postings/s.

## Fewer bytes

Entries were 343 bytes for each posting, written four times. On the entries of a run at 50,000 postings/s:

| Codec | Size | Encoding, ns a byte | Decoding |
|---|---|---|---|
| S2 (chosen) | 0.60 | 1.3 | 0.46 |
| S2's better mode | 0.57 | 4.0 | 0.53 |
| S2, then Huffman codes | 0.56 | 2.6 | Not measured |
| Zstandard's fastest level | 0.55 | 5.3 | 0.77 |

The rest is mostly hashlocks and secrets. The leader compresses once, which also shortens three messages. Compression in the log's writer would
have needed no new version, but would have run four times. Snapshot intervals and throttling count the decompressed size, which is the work of a replay.

A log zero-filled 1 MiB after any batch below 128 KiB. A log that grows with its state reuses few segments, so it wrote many bytes twice, and compression would have made that worse.
The limit is now a mean of 16 KiB, where [log-storage.md](log-storage.md) found no gain from zeros. The archive also asks for one optional snapshot at a time.

Together these took 210,000 postings/s from 600 to about 400 MiB/s. The archive's log, which has no zeros, fell from 72 to 43 MiB/s, so compression
alone saves about 115. The other two changes were not measured apart.

| MiB/s at 210,000 postings/s, all copies | Ledgers | Shards | Archive |
|---|---|---|---|
| Logs | 104 | 26 | 43 |
| Records | 57 | 35 | |
| Used IDs | 50 | | |
| Snapshots' state; the archive's snapshots | 28-44 | 7 | 24-53 |
| Keys | 9-14 | 7-10 | |

That was not enough. On the second machine, whose disk fell as low as 260 MiB/s, one run of 40 s had a p99 of 2.8 s without a detachment, and one of 80 s had 13 s and 18 detachments.

## Priority for the logs

Only the logs, 43% of the bytes, are on a cycle's path. But a saturated device queues everything alike.

| Option | Result |
|---|---|
| A longer timeout for the archive | Hides the detachments. A cycle still waits for five slow commits. |
| I/O priorities | Not built. They order only the guest's queue, and the limit is behind the virtual device. |
| Sleep in each background write | Not built. A flush of used IDs would then stall the apply loop. |
| Incremental snapshots for the archive | Not built. They bound a rebuild's replay, but write the history once, as the doubling intervals do now. |
| Leave the pages dirty while the log is slow | Chosen. Appends go on, a writeback is skipped, and a snapshot's sync and upload pause between steps, for at most 20 s. |

This bridges a slow period with memory. It adds no bandwidth: a longer excess ends in the [refusal of postings](overload.md#postings).

## Result

5f735364 with the archive alternated with release 0.4.0 on a third machine: 210,000 postings/s for 40 s, seed 33911. The candidate also has the other changes since
269d7db9, among them the shorter path of a cycle, which lowers its usual p99 by about 0.08 s. The priority was not measured alone.

| Run | The CPUs waited for the host, s | Worst p99 of one second, s | Slowest mean log write in 4 s, ms | Writes, MiB/s | Detachments |
|---|---|---|---|---|---|
| 0.4.0 | 36 | 2.0 | 43 | 420-480 | |
| New | 60 | 1.6 | 9 | 400-520 | 0 |
| 0.4.0 | 31 | 1.5 | 16 | 410-510 | |
| New | 29 | 1.3 | 8 | 300-520 | 0 |
| 0.4.0 | 173 | 1.7 | 9 | 410-480 | |
| New, with the audit, which passed | 293 | 2.4 (2.2 over the run) | Not sampled | About 390 | 0 |

The audited run discharged 142,000 obligations/s and ended with 14 GiB of files, against 17.5 before. In the other two, the whole machine used about one core more than with 0.4.0.
At 280,000 postings/s the disk twice fell to about 300 MiB/s for 12 s or more. Log writes then took 22 to 36 ms and no group detached, against 73 to 165 ms and 55 to 89 detachments
in the two runs at 300,000 and 340,000 postings/s without the priority.

On `tiered-peak`, two pairs of 15 s had a p50 of 375 ms without the archive and 372 and 373 ms with it, and 3.9% and 4.9% more CPU with it.
