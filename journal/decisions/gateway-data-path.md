# The gateway's data path

## Problem

One gateway should carry 100,000 posts/s or 100,000 submitted cycles/s, plus the audit's streams, on a few cores, and
about half a core at the required peak of 2,000 cycles/s. The prototypes put a unary Connect call at 174-231 µs, so one
RPC per item would need 20 cores. Commit delays differ by 12x between ledgers, and a ledger can be down.

Every figure below is from a 32-core machine that other jobs kept at a load average of 75 to 230. CPU time per item
repeats much better there than rates or latencies do.

## Design

- A stream message is split by ledger, and each part is one asynchronous `Submit`. Results carry their index and return
  in any order. Ordered results were rejected without a trial: one dead ledger would hold back the other 13 for the 3 s
  of its timeout. The price is that a client must wait for a post before it streams an amendment of it.
- There is no batching queue in the gateway. `replica.Client` already packs commands into stream messages, and a second
  queue would add only delay and another bound.
- A submitted cycle costs a map entry. One subscription per shard answers all waiters.
- The bounds are per ledger and per shard, so a dead group cannot use up the others' share.

Result: 3.3-3.9 µs of gateway CPU per post, at 155,000 to 254,000 posts/s.

## Outcomes without decoding

A profile of submitted cycles had 21% in decoding the shard's records and 19% in garbage collection. The gateway needs
only each cycle's ID. It now reads that one field, and attaches the stored bytes to an empty message as unknown fields,
which the generated encoder copies. The whole-ledger streams work the same way. JSON clients get a binary round trip first.

| µs of gateway CPU per cycle, 120,000 cycles of 4 hops, alternating | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Decode and encode | 21.1 | 20.2 | 20.2 |
| Pass through | 15.8 | 18.4 | 17.0 |

The gain is 17%; I had guessed 35%. Submissions are still decoded, because the gateway validates them. At 17 µs,
100,000 cycles/s would take 1.7 cores. That is an extrapolation: the cluster settled at most 19,000/s in these runs.

## Small messages at the required peak

At 2,000 cycles/s the gateway used up to a core, nearly all of it in system calls and wake-ups. Three changes, each on top
of the one before, in `cervane bench peak --duration 7s`. The machine's load rose from 120 to 227 during the runs, and
every role's CPU time fell with it, so the ratio to the unchanged finder is the better measure.

| Variant | Gateway cores | Ratio to the finder's |
|---|---|---|
| SDK waits 2 ms for a batch; every message is flushed | 0.65, 0.52, 0.40 | 1.02, 0.88, 0.73 |
| SDK sends at most every 10 ms, and at once when idle | 0.58, 0.44, 0.36 | 0.87, 0.75, 0.72 |
| Results leave at most every 5 ms | 0.59, 0.39, 0.37 | 0.83, 0.72, 0.70 |
| Whole-ledger streams flush after 40 ms | 0.62, 0.33, 0.40 | 0.82, 0.62, 0.69 |

Together they save 5-30%, most of it by the first. The last two are within the noise of these runs; they stay because
no run got worse by the ratio and they delay no outcome by more than 5 ms. The profile is flat afterwards: 24% system
calls, 19% the scheduler, 10% allocation.

## Leaving a frozen gateway

A killed gateway closes its connections, but a paused one delayed every cycle by 7 s or more: the SDK probed after 2 s of
silence, waited 5 s, and then dialled the same address, because only a failure to get response headers selected the next
gateway. A broken response body now does too, and a client with several addresses probes after 250 ms and waits 1 s. A
post then takes 1.4 s (four runs). A client with one address keeps the long timeouts, having nowhere to go.

## Lists

Reading the first ledger alone and then the other 13 together made a selective search take two scans in a row: 238 ms for
an ordinary participant's obligations among 3 million. Small first pages now read every ledger at once and cancel the
reads that they do not need: 175 ms (one run each, the second under more load). Large pages keep the two steps, which
wastes fewer reads. What remains is the scan of closed obligations, which only an index by participant would remove.

Page tokens are encrypted. A ledger's own token is the key of the next record that it would scan, which usually belongs
to another participant.
