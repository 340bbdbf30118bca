# The number of obligations that a leg pays

## Problem

The finder sees only what one leg can carry, so a debt is netted by one full leg in each round trip. At 64 obligations that was about 250 a second. From 320,000 postings/s
the busiest pair of `tiered` posts more, and its backlog grew without bound.

## Options

| Option | Verdict |
|---|---|
| Several legs of a pair in flight | Built [later](#several-legs-in-flight). The finder knows no obligation, and legs reach a ledger through different shards in any order. It would need a bound on the sum of *any* 64 consecutive amounts, which was thought useless for log-normal amounts, or would have to learn by refusals. |
| No limit | One command could take seconds, and its answer could exceed every message limit. |
| 1,024 obligations | With IDs of 128 bytes, the answer to a shard's batch could grow from 27 to 450 MB, against a limit of 64 MiB, and a leg's allocations would exceed the 16 KiB of a stored text. |
| **250 obligations within 8,000 bytes, and at least 64** | The largest list of allocations grows by 18%. UUIDs give 222. The count still fits the byte that a leg's record has for it. |

The bytes are those of the ID, the reference and the counterparty's ID, at most 125 for each obligation. They never change, so a confirmation or a new value date cannot displace a debt for which the finder has planned a leg.
The window is still a function of the open obligations, and no snapshot stores it. The first entry of version 7 extends the full windows, and journals each change for the finders.

## Result

`cervane bench tiered --rate 400000 --duration 25s --set shard_count=3 --defer-audit`, alternately on 32 cores, with seeds 7101 to 7103. The new runs differed in the [use of workers](ledger-partitions.md).

| | Longest latency, s | The same less the p99, s |
|---|---|---|
| 64 | 16.9, 15.7, 7.6 | 9.7, 10.2, 5.7 |
| 250 | 3.3, 5.9, 2.8 | 1.1, 1.3, 1.0 |

The machine is saturated at that rate, which explains the rest. By proportion, the busiest pair of `tiered` now reaches the limit near 1.25 million postings/s, three times the capacity of its ledger.

A market of three dealers shows the limit on a small machine: `cervane bench tiered --dealers 3 --participants 5000 --dealer-dealer-share 0.6 --ledger-skew 4 --rate 15000 --duration 20s --seed 9`. In one run of each, at the
same time and with the live audit, the p99 fell from 13.4 to 0.62 s, and the maximum from 20.1 to 0.97 s. A pair that posted more than 250 debts in each round trip still fell behind.

## Several legs in flight

| Option | Verdict |
|---|---|
| A window of 8,000 | Not built. Every answer, event, page and stored text with a leg would grow 32 times. |
| Each leg names its block of obligations | Not built. It changes the shards' records and commands, and a partial amount shifts every later block. |
| The finder keeps the amounts beyond the window | Not built. A cancellation, a hold or a restart leaves a gap of unknown size. |
| Guess a leg's size from the mean, and learn by refusals | Not built. One large debt makes every guess too large, and each refusal holds the cycle's debts for 500 ms. |
| **The ledger reports a bound that holds in any order** | Chosen. No rule of a grant, no limit of a leg and no stored state changes. |

A leg that begins anywhere in obligation i can carry at least 1 + the sum of the other obligations of the window that begins at i. The least of these over the first N obligations is a leg size
with which they can all be paid in any order of arrival. The ledger computes it for up to 8,000 obligations, stops where over 128 legs would be needed, and ends the entry with a `journal.Lookahead`.
The finder adds that amount to the debt, and splits each cycle through the debt into equal parts of at most that size. Splitting comes last, so no search, sweep or plan knows of it.

- **Only a grant causes a lookahead,** and only for one in 32 of the obligations that it reserves. A long queue that nothing nets costs nothing. A debt beyond the window therefore waits for one more round trip, but no longer for a growing number.
- **An entry reads at most 32,000 obligations,** divided among its pairs. With over 128 busy pairs in one entry there is none: one leg of each keeps the ledger busy, and more would delay other members.
- **A grant moves the window's refill out of the lookahead.** Any other change of the pair, and a returned leg, drops it until the next grant. A finder that has just loaded has none.
- **A payer without a mandate** gets only as many parts as its lock window has room for.

The bound fails in one case: a full leg that was planned before the lookahead is overtaken by parts that were planned after it. The ledger then queues or refuses that leg, as it does any stale one.
An obligation of over 128 times the sum of a neighbouring window ends the lookahead, and takes a round trip of its own.

[The bug's entry](../bugs/netting/busy-pair-falls-behind.md) has the measurements. The model of a ledger in `bench/netting` reports no lookahead.
