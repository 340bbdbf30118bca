# The check after the ledger's partitions

An independent check of the changes since 39c3041, on 32 shared cores at a load average of 50 to 130. No run was repeated.
`BB` is `go run ./test/blackbox --set first_timeout=6s --set stagger=1s`, and `CH` is `cervane chaos --shape tiered`.

| Commit | Command | Faults | Settled cycles | Verdict |
|---|---|---|---|---|
| 5283b3e | `BB --seed 93101 --rate 5000 --duration 2m` | 170 | 1,559,073 | All 24 promises hold |
| 88ead6c | The same with `--seed 93103` | 150 | 1,276,120 | All 24 |
| 7b8683f, forced workers | `BB --seed 93102 --rate 2000 --duration 90s --set ledger_count=4` | 130 | 462,097 | All 24 |
| 5283b3e | `CH --seed 93201 --liquidity 0.1 --rate 15000 --duration 60s` | 38 | 551,821 | Audit passes; the backlog lasts until second 158 |
| 88ead6c | The same with `--seed 93203` | 33 | 653,981 | Audit passes |
| 5283b3e, logged workers | `CH --seed 93202 --rate 60000 --participants 100000 --duration 40s --set ledger_count=2`, on 8 cores | 19 | 550,620 | Audit passes |
| 5283b3e; 88ead6c | `TestSeeds`: 3,000 from seed 9300000; 1,000 from 9600000 | | | Pass |
| 5283b3e, forced workers | `TestSeeds` and the tests of closes and debt actions, `-first-seed 9400100 -seed-count 300` | | | Pass |
| 9a5d90d, forced workers | The same with `-race -first-seed 9500000 -seed-count 16` | | | Pass |

The simulation's ledgers have no workers, and a real one starts them only under load. So two builds used `-overlay`. With forced
workers, each replica draws 0 to 2 for each entry. Logged workers keep the real rule: each replica used them for 142 to 651 entries.

## Data of 1bb8e3e

Its own binary sent the load and audited it: `bench tiered --participants 20000 --liquidity 0.5 --changes 100`, on 4 ledgers.

| Case | Verdict |
|---|---|
| `--rate 8000 --seed 93401`: SIGKILL of every process with escrows open on each ledger, then 5283b3e on that data | The load continues. Its audit, a close and `audit --reread` pass. |
| `--rate 6000 --seed 93402`: the rolling upgrade to 5283b3e, in 14 s | The same, with two closes |
| A restore of that run's backup | **`bounded_outcome` fails for 4 submissions** |

Two backups of the new binary (seed 93403) failed likewise, for 69 and 125. A backup waits for open legs, but not for submissions
that the shard is still refusing, and those end only when the restored cluster starts. No money is involved, and the audit is right
unless the gap is declared. That took one flag for each ledger; `--outage all` now does it. The audit does not detect a restore by itself.

## The business day, from the manual

| Case | Result |
|---|---|
| An export with an altered block and every digest recomputed; then signed by another authority, or by a ledger's key | Each is refused. A gateway's key is accepted. |
| Two ledgers added during 16 successive closes, at 4,000 postings/s (seed 93301) | `day verify` and the audit pass |
| Advice for six of that run's 20 busiest firms, each followed by its deposit | 1.00 to 1.06 of the quote cleared |
| Four of them without advice, given 100 billion on each ledger | Nothing cleared |
| A value date, with every clock moved to 15 s before midnight | Settled at 00:00:00.6 |

Payments, imports, holds, positions, schedules, camt.053 against its schema, actors and tokens behaved as documented. Left open:
`day export` does not notice a damaged file in a day that it has exported before, and `--pay-due` for a past date pays what is due today.

## Changed tests

| Change | Judgement |
|---|---|
| `TestFindStringsEqualsFindString` met no hash collision once the keys had 64 bits | Weaker: the comparison of the text could be deleted. A new test forges a collision. |
| `TestSweepLeavesNoFundableCycle` drew the kind of sweep at random | Weaker: half the cases for each. Both kinds now run every seed. |
| `bench competing-load` leaves out the seconds after the traffic | Its worst p99 can miss a late drain. Left as it is. |
| `obligation.debtor` is exempt from the test of snapshot fields | Three other tests fail if it is not stored. |
| The test of the order of history writes dropped version 2 | Such entries get no workers, and `TestWorkersChangeNoResult` has three. |
| `funded_latency_ms` on more days | An additional figure; `latency_ms` is unchanged. |
| The others, to 88ead6c | As strict or stricter, or deleted with their code |
