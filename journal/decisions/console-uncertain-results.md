# What the console says when it does not know

## Problem

With replies dropped and ledgers killed, the console stated things that were false: a hold that was not placed, a
payment that was not made, "No money has moved" beside an escrow, and the wrong suspended member.

## Writes without a reply

The page kept the request ID of a failed write and reused it for the next write with the same fields. It could not tell
a retry from a second payment of the same amount.

| Option | Result |
|---|---|
| Keep that, and report `duplicate` as "your earlier payment" | Not built. The member still has to pay a third time, and a Release can overtake a Hold that is in flight. |
| A Retry button, with the other controls blocked | Not built. It is the option below with a click for each attempt. |
| Repeat the write until it has a result, and accept no other meanwhile | Built. The ID is in `sessionStorage`, so a reload does not lose it. |

A rate limit or an expired token on a retry says nothing about the first attempt, so it does not end the loop.

## Escrows of refused cycles

A shard reports REFUSED once one ledger has the marker. It then kept the cycle only until the release bound, which is
exactly when the escrow on a dead ledger becomes overdue.

| Option | Result |
|---|---|
| Report IN_DOUBT until every ledger has confirmed | Not built. The outcome is known, and clients would wait for the whole outage. |
| Search the outcomes since the ledger was last heard | Not built. Every refusal of the outage is scanned, and the start comes from skewed clocks. |
| Keep the record until the ledger is available | Built. It is bounded by the cycles in flight when the ledger failed. |

Those records counted against the congestion limit, so keeping them could have blocked the other ledgers for the whole
outage. From version 3 they do not. A look-up of one cycle names every ledger that does not answer, so it says "may be"
also of an old refusal. Not listed: a revealed cycle that ends REFUNDED without one ledger; only its look-up names it.

## The suspended party

The page read the accounts' present state. The ledger now records the parties in the refused leg, in two spare bits of
its reason: two more fields would have grown every leg from 80 to 88 bytes.

## Replaced inputs

A refresh replaced any element with a changed attribute, while the form's listener kept the old input. At midnight that
was the date's `max`. Refreshes now patch attributes, and listeners read inputs from the form that was submitted.
