# Reveal on every ledger at once

## Problem

The shard sent the secret to the last leg's ledger, waited for that commit, and only then claimed the other legs. The first claim took 55 ms of the median
cycle of `tiered-peak`, and 151 ms of one near the p99, whose fastest ledger is slow. Across sites it adds a round trip and a replication.

## Why it is safe

The order exists for the stagger: each payee must have a whole stagger to fetch its receipt. With the refund guard, no escrow is refunded until
every ledger's watermark has reached the first timeout, so any claim before that time reaches all ledgers. The shard already used that when the last
leg's ledger was unreachable, so release 0.4.0 accepts such claims, and no rule of a state machine changes. The audit requires a timely claim on any ledger, and is unchanged.

The model lets the reveal reach any ledger at any time. Two negative controls show that each copy needs both of its properties.

| Shortcut | Result |
|---|---|
| Only the last leg's copy has `not_after` | A late copy claims after the others were refunded |
| Only the last leg's copy is relayed; the others are follow-ups | That copy is lost, and its ledger refunds beside a claim |
| No guard | A payee can lose its stagger |

## Options

One run each of a prototype on `tiered-peak`, with two seeds.

| Reveal | p50/p99, ms |
|---|---|
| Serial | 791/1,044; 792/1,043 |
| On all ledgers | 743/936; 750/934 |
| Only where a follow-up would commit after the slowest ledger's reveal, allowing 40 ms for the round trip | 743/939; 749/937 |

The third option needs an estimate of the round trip, which is wrong across sites. The second relays n(n-1) secrets for a cycle on n ledgers in place of n-1.

## Choice

All ledgers, up to 10,000 cycles in flight. Beyond that the CPU follows commands, so a ledger gets a reveal only if the configured commit delays require one.
A busy cluster without commit delays then reveals as before.

## Costs

- If the last leg's ledger loses its escrow in an accepted loss between REVEAL and its claim, the cycle used to be refunded. Now the other ledgers have
  claimed, and the lost leg needs a [completion](completion-of-lost-legs.md), as a lost leg on any other ledger always did.
- The watcher lag scenarios would no longer depend on a watcher, because every ledger gets the reveal before the shard dies. They set `parallel_reveal=false`, which is the same as
  losing every copy but one.
