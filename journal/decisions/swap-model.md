# The model of the swap

## Problem

The design's Spin model predates set-off, superseded attempts, follow-up claims that are not relayed, refusal markers and
derived outcomes. Each of them changes an argument that was made by hand.

## Options

- Channels with explicit loss and duplication. Not built: a channel's contents multiply the states, and a bounded channel
  cannot express an arbitrarily late duplicate.
- No channels: a command stays enabled from the moment it could have been sent. This covers every network and sender
  fault at no cost in states. Chosen.

A gateway's reads at different moments would multiply the states too. The model keeps each ledger's first closed answer,
asserts that it never changes, and makes every possible report after every step.

The first version had a `cancelled` flag per ledger and attempt, refused reservations, and clocks that ran on after a
ledger had closed. Three reductions, applied together, removed states that no property can tell apart: a refused
reservation is one that never arrives, a cancellation or the lease's end marks absent legs as released, and a closed
ledger's clock and watermarks jump to their maximum.

| Case | States before | After |
|---|---|---|
| `guarded-3-legs` | 7,664,315 | 44,587 |
| `attempts-3-legs` | 10,795,071 | 215,079 |
| `unguarded-4-legs` | 1,017,018 | 114,600 |
| `guarded-4-legs` | stopped after 150 s | 602,497 |

## Results

No counterexample to the protocol as built, before or after the reductions. All 15 negative controls fail. Two of them
are rules that the project once had: reporting an ABORT as soon as it commits (a gateway can derive REFUNDED first), and
REFUNDED if any leg was locked (a late `Abandon` turns it into REFUSED).

Wrong guess: I expected `cancel-without-abort` to break atomicity first. The search finds a changed outcome sooner, so
the case expects that assertion.
