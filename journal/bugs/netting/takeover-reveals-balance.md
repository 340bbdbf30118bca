# A finder's takeover revealed more digits of a balance

## Found

An independent test of privacy under faults killed the active finder while a cycle awaited a member's lock. The other
payer had 5,663. The member, which paid nothing, saw open legs of 5,120 and 512: six binary digits instead of three.

## Cause

An account's exposure counted only the cycles that the finder itself had planned. The successor rounded the remaining
543 by itself.

## Fix

At a takeover, and when an active finder has loaded a ledger, the committed funds that are not in its own cycles count as
exposure. For `CycleTimeout`, after which a finder also forgets its own cycles, the legs of other submitters add to that
and their ends subtract from it. The finder does not know those legs' routes, so it counts all of them.

## Cost

Only while some participant has no mandate: a takeover reads every account once, and up to a fifth of an account's funds
wait until the inherited legs end, or for that timeout.

## Tests

`TestTakeoverDoesNotRevealTheRemainderOfABalance`, `TestInheritedExposureExpiresAfterCycleTimeout` and
`TestReactivatedFinderInheritsNoExposureFromItself`.
