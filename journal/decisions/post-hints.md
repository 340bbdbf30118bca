# Hints of admitted posts

## Problem

A found cycle waited for three commit delays in turn: that of its last post, of its locks and of its claims. Only the last two are
necessary. If the finder hears of a post when its ledger's leader admits it, the reservation enters the same log behind the post, and the
ledger checks it after both have waited their full delay (S9).

A wrong hint is not unsafe, but it is not free: the other ledgers lock their payers' funds, and the refused cycle shows its parties
a debt that never existed. A member must not be able to cause that with a duplicate, invalid, unauthorized, held or forward-dated post.

## Options

| Source of the hint | Objection |
|---|---|
| The gateway | It knows neither the used IDs nor the order of the log, so a reservation could overtake its post |
| The leader, every admitted post, unchecked; the finder retracts what the journal skips | The prototype: p50 -88 ms and p99 -214 ms. But each repeated post starts a cycle that is refused. Counting those as retractions would back off honest members, whose SDK repeats posts |
| The leader, once Raft has committed the entry | Immune to a change of leader, but a batch is proposed only after half of its delay. Proposing at once would multiply the Raft rounds |
| The leader, by executing the pending requests on a copy of the state | Exact, but doubles the work of the apply loop |
| The leader, only for a post that is certain to be accepted | Chosen |

## Design

`ledger.Predictor` checks a post against the applied state, and against the keys that the admitted and unapplied writes touch: obligation IDs, pairs
and accounts. Any doubt means no hint, which costs only time.

- A command of an unlisted kind, a request over the feed's byte limit, and everything admitted before the subscription block all hints until their entry is applied.
  That one rule also covers the entries that a new leader inherits.
- A leader that has applied nothing for 350 ms gives none. After a pause it would otherwise announce the queued copies of posts that its successor has already applied.
- A hint names the cursor of its entry. The finder drops a hint that the journal has overtaken, which the prototype would have counted twice, and retracts one whose entry lacks the post, or whose stream has ended.
- Only the active finder subscribes, and only below 14,000 postings/s. Above that the [netting window](adaptive-netting-window.md) applies, which is longer than the commit delays, so that hints would gain 20-30 ms for their CPU.

[latency-of-a-cycle.md](../measurements/latency-of-a-cycle.md) has the gain. Nothing is replicated, so hints work at version 6, and a leader of release 0.4.0 simply refuses the stream.

## What remains

A valid post that its leader loses in a failover may have started a cycle. The gateway repeats the post, and the shard its reservation. The guess was that
few would arrive in the wrong order, but `ledger-takeover` at 2,850 postings/s had 28 refusals, which were also its slowest cycles (1,373 ms). The shard now waits 50 ms
before it sends anything to a ledger's new leader. Four of five runs then had no refusal and a longest cycle of 926 to 1,077 ms; the fifth had 57, at a load average of over 100 on
32 cores. A gateway that is over 50 ms slower than the shard still loses that race, and the cycle is refused as stale and planned again.

A hold or cancellation that a later request sends within the commit delay makes a cycle stale as it did before, and counts as a retraction.

The simulation checks that each hint's entry posts that debt unless the term ends first, and that no hint repeats a post of any term. Of 120 seeds, 68 fail
without the check of pending IDs, and one without the block at the start of a subscription. None fails without the limit of 350 ms, which has a test of its own.
