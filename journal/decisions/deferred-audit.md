# Auditing posted traffic after the run

## Problem

On one machine the audit and its streams compete with the cluster: about 11 µs of runner and gateway for each posting, or
3 of 32 cores at 275,000 postings/s. `--defer-audit` existed only for submitted cycles, and held every outcome in memory.
For posted traffic, the audit was also the source of the discharge rate and of the funded latency. Five minutes at that
rate are 82 million acknowledgements and 40 million outcomes, which must all still be checked.

## Options

| Question | Not built | Built |
|---|---|---|
| Acknowledgements | A sum of hashes for each cursor. A repeated or unacknowledged write breaks the equality, and a mismatch names no write. | The encoded writes in an unlinked file for each ledger, about 60 bytes each. They are fed to the unchanged matcher in step with the ledger's cursor. |
| Outcomes | A copy on disk: a few hundred bytes each | A digest and the time of receipt for each batch. The audit reads the shard again, and a batch that differs or is missing fails `outcome_stable`. |
| Latency | From the second reading: the shards then arrive out of order, which needs a histogram for each second | Measured on arrival |
| Rates | Polling the ledgers' counters, which are not audited | The audited events, in the second of their batch on the ledger's clock, less its skew |
| Funded latency | | From the second reading, with the recorded time of receipt. Outcomes are held until every ledger is 3 s past them, so their legs come first. |

The audit does not poll for missing outcomes while it reads old history: every leg would look overdue.

## Numbers

`bench tiered --rate 60000 --duration 15s`, alternately, on a shared 32-core machine with a load average of 45 to 90.
Cores in three runs. The later commit also has other changes to the gateway and the ledgers.

| | Runner | Gateway | Discharges/s |
|---|---|---|---|
| 053087c | 1.16, 1.29, 1.24 | 0.61, 0.82, 0.73 | 33,699; 34,702; 34,655 |
| b5c8082 | 0.95, 0.92, 1.11 | 0.60, 0.62, 0.67 | 34,524; 34,562; 34,365 |
| b5c8082 with `--defer-audit` | 0.49, 0.54, 0.57 | 0.39, 0.42, 0.44 | 34,343; 34,406; 34,546 |

The rates agree within 0.6% between the two ways of counting. At 120,000 postings/s for 25 s, the runner stayed at
0.4 GiB during the traffic and peaked at 3.2 GiB in the audit, which holds up to 10 s of cycles.

With the audit deferred, 22% of the runner was `SizeVT` and `memmove`: the SDK encoded a batch 10 ms after its items were
created, and the acknowledgement came 300 ms later, so each pass missed the cache on every message and string. The SDK now
encodes an item in `Send`, and the runner allocates a ledger's posts consecutively. Those two, and replacing the
pipeline's channel and map entry for each item, are the second row's gain in the runner; they were not timed apart.
