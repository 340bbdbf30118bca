# Peak memory against release 0.4.0

## Problem

Every busy case took about 3 GiB more than release 0.4.0: 16 against 13 GiB at 210,000 postings/s. The difference hardly depended on the rate, so it had to be a fixed amount for each process.

## Cause

These are sums over the 42 ledger replicas of `tiered --rate 30000 --duration 16s`, at the peak, in MiB. All other nodes together grew by 320, of which the new log archive is 97.

| | Resident | The collector's goal | Live heap, from the goal and the percentage |
|---|---|---|---|
| Release 0.4.0 | 5,391 | 3,477 | 1,173 |
| Before | 8,769 | 6,635 | 2,163 |

1. **Headroom.** To save CPU time at the [required peak](message-overhead.md), a small heap could grow by 6 s of allocation instead of 2 s. That also took every busy replica to the limit of 96 MiB.
   The longer interval now applies only up to 16 MiB.
2. **The memtable of used IDs** had become [four times as large](bytes-for-a-posting.md#used-ids), and reserved the size of its predecessor. After the funding of 400,000 accounts each replica kept
   19 MiB for it, against 7, at any later rate. It now reserves at most an eighth of its capacity, and doubles as it fills. The capacity stays, because it saves the disk a merge.

## Results

The cases ran alternately on four cores of a busy machine, where the CPU time varies by a tenth.

| | Release 0.4.0 | Before | With the first change | With both |
|---|---|---|---|---|
| `tiered --rate 30000`, GiB | 7.4, 7.3 | 10.7, 10.4 | 9.4, 9.4 | 8.4, 9.0 |
| Its CPU time for a posting, us | 117, 133 | 137, 124 | 140, 125 | 133, 121 |
| `tiered-peak`, GiB | | 5.6, 5.5, 5.6 | | 4.6, 4.6, 4.7 |
| Its cores | | 2.9, 2.7, 2.7 | | 2.8, 2.6, 2.6 |

The remaining 1 to 1.7 GiB were not split. They include the memtable while the funding fills it, the archive, and 1.8 MiB in each replica's columnar encoder.

On 32 quiet cores, `tiered --rate 210000 --duration 16s --set shard_count=2 --defer-audit` ran alternately before and after both changes, together with the [earlier snapshots](restart-time.md). Every audit passed.
The runs are too short to show what those snapshots cost under a lasting load.

| | Before | After |
|---|---|---|
| Peak memory, GiB | 16.7, 16.4, 16.4 | 14.4, 14.4, 14.4 |
| CPU time for a posting, us | 85.4, 71.1, 67.2 | 73.3, 69.5, 66.6 |
| p99, ms | 1,187, 1,155, 1,147 | 1,155, 1,146, 1,145 |
