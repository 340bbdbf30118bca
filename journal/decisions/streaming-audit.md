# An audit whose memory does not grow with history

## Problem

A run at ten times the peak posts 15 million obligations in three minutes and emits about 300,000 events a second on
14 streams. The plain audit (load everything, join at the end) would hold every leg of every cycle, on the machine that
is being measured. Several promises also look as if they need all of history: "no debt is paid twice", "an outcome
never changes", "every acknowledged write is present".

## Options

| Question | Considered, not built | Built |
|---|---|---|
| Paid twice | A set of all closed obligations: at 16 bytes or more each, 240 MB for one run, and unbounded | Forget a debt when it closes. A second payment then names a debt that is not open, which is the violation. |
| Posted twice, outcome changed | The same sets | Two generations of recent fingerprints. Retries come within seconds, so a window catches them. This is a real limit, and docs/guides/audit.md states it. |
| Acknowledged writes | Register each write before sending it, which also catches writes that nobody sent, but needs every client to report | Match acknowledgement and event in either order, and forget the pair. |
| History after a crash | A hash for each batch | A digest for each 1,024 batches, compared on a second reading. |
| Keys | Strings | 64-bit fingerprints, so the maps hold no pointers and the collector skips them. |

## Ending an audit under load

The streams end at different moments, so a claim may be read on one ledger while the lock that preceded it is unread on
another. The first version had a flag that relaxed this check for `cervane audit`. That left `replay` open to a false
alarm whenever the finder was still working. Causality does it without a flag: stop reading outcomes, read every
ledger's status, and then read each stream up to a *second* status. Whatever caused an event before the first status
has been read. Only claims after it are left undecided.

## Wrong guesses

- *"Clearing and reusing the older generation of a window keeps memory flat."* The live heap on a synthetic history was
  41, 73, 80, 85 and 89 MiB at 3, 6, 9, 12 and 15 million obligations. With a new map for each generation it is 41 MiB
  and then 74 MiB throughout. The likely cause, not confirmed: Go's `clear` reseeds the hash, the tables fill unevenly
  and split, and they never merge.
- *"An audit starts at genesis."* With the default retention, `cervane audit` would have stopped working on day eight.
  It now finds its start by binary search over cursors and adopts each value at first sight.
- *"An escrow on a healthy ledger goes OVERDUE when another ledger is down."* With ledger 7 killed for 300 s at 2,000
  cycles/s, none had shown up there 215 s after the kill: the coordinator claimed or cancelled those legs.
  The late escrows that were looked at were on ledger 7 itself, whose clock had to catch up. The audit listed 213
  escrows and 191 outcomes, failed without `--outage`, and passed with it. So an outage of a leg's *own* ledger must
  count as an explanation.

## Numbers

All on a 32-core machine with a load average of 20-90 from other work.

| What | Result |
|---|---|
| `BenchmarkAuditor`, one core | 730,000 events/s |
| `cervane audit`, 2.1 million events, `GOMAXPROCS=2`, three runs | 9.28, 9.43 and 9.52 s; 7.6 µs of CPU an event, so 2.3 cores at 300,000 events/s |
| Its profile | 41% checks of ledger events (12% of the total is map probing), 22% decoding, 14% reading the HTTP/2 body, 8% collection |

The profile is flat and the budget of 2-3 cores is met, so nothing was tuned. A higher rate later required
[a faster design](../measurements/audit-throughput.md).

## What it found

In its first run against a real cluster, `outcome_bound` reported a cycle that was 57 years late. A ledger had answered
a status query before its clock was set, the coordinator took that as a clock offset, and the first cycle got
`first_timeout_ms=30101`.
