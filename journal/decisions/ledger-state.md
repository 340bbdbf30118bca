# What a ledger keeps in memory, and how it finds the rest

[ledger-slabs.md](ledger-slabs.md) has since replaced the containers and the handling of claimed swaps.

## Problem

At 80,000 obligations/s a run of an hour closes 288 million obligations. Memory must stay flat, yet a reused ID must be
recognised, a late `Reserve` must meet its `Cancel`, and a statement must come back in 200 ms.

## Ended swaps

| Option | Verdict |
|---|---|
| Keep each swap in memory until its first timeout | 30 s x 5,700 legs/s is 171,000 swaps in each of 42 replicas; an estimated 3.6 GB, all traced by the collector and written to every snapshot. |
| A compact tombstone per swap until its lease ends | Small, but a second structure that must agree with history, and a late `Claim` still needs the legs' states. |
| Move the submission to history as soon as no leg is open, and look there first | Chosen. The record is the tombstone and the query result. It costs one history miss for each new submission. |

## A participant's events

| Option | Verdict |
|---|---|
| Scan the ledger's stream | No write cost, but a day's stream is about a million events a ledger. |
| One index key per participant and batch | Two random writes per event; the prototype figure is 197,000 a second per core. |
| Chain each event to the account's previous one | No writes, but it reads only backwards, so paging forwards is quadratic for a busy account. |
| Collect an account's cursors in memory and write 56 bytes at a time | Chosen. About one write per 30 batches, and it seeks forwards. |

## Set-off

The first idea was to treat a set-off leg as an ordinary leg paid from the balance that its incoming leg had just
credited. That fails under the guard: a claim between the two legs' timeouts pays the incoming leg alone, the payee
withdraws the cash, and a later relay finds the outgoing leg locked with nothing behind it. A set-off leg is now
claimed exactly when its funding leg is, whatever its own timeout, and the cash skips the participants in between.
Leg 0 follows the leg with the earliest timeout, so the coordinator rotates a cycle until no run crosses that point.

## Relays

Relaying every claim would send k(k-1) reveals for a cycle on k ledgers: 56 for 8 hops. Only the first claim matters to
the guard, and it reaches every ledger directly, so the coordinator marks the others `follow_up`, which leaves k-1.
Watchers poll instead of streaming: 182 streams at one batch per 10 ms would be 18,200 messages/s.
The first version polled every 250 ms, on a guess of 0.05 cores. It cost 1.2 cores, because each poll wakes two idle
processes. Polls are now 1 s apart and at the same instant on all ledgers; that lag is still small beside a 30 s stagger.

## The clock

The design asked for catch-up in steps of at most 1 s. The ledger instead stops at each deadline on the way, which gives
every timeout its exact time and costs nothing when there is none.

## Cost

`BenchmarkLeg` (400,000 accounts, 214,000 open obligations, storage left out): 8.8 us to post, lock and claim one leg,
mostly cache misses in the account and obligation maps. Three replicas at 80,000 legs/s need 2.1 cores.

Encoding a snapshot inside `Snapshot` stopped the ledger for 158 ms at that size. Copying the structs and encoding the
copy concurrently stops it for 38 ms.

## Cache misses

A cluster profile was flat, with map probes, `memmove` and zeroing of fresh memory at the top: 42 replicas share one
last-level cache, so each starts every batch cold. Two changes, timed with `BenchmarkLeg` on a busy machine:

| Change | Effect on one leg |
|---|---|
| Reuse result and record messages | 46 to 32 allocations, 3.1 to 2.0 kB; no gain that stood out from the noise there, and 5-10% more cycles/s in the settlement benchmark |
| Replace the two large maps with a list and a linear-probing index, and prefetch 32 commands at a time | 9.6, 9.6 and 9.5 us before; 6.3, 6.2 and 6.5 us after (alternating runs) |

## Rejected posts

Rejections of transfers and amendments were recorded from the start, but those of posts were not: the guess was that a
client would rather reuse its invoice number after a suspension. The black-box check showed the cost. A post rejected as
`SUSPENDED` was applied when it was sent again 3 s later, so a delayed duplicate could create a debt that its client had
been told was rejected. A final rejection now uses up the ID, for one more history miss per post.
