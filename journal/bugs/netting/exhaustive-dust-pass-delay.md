# The exhaustive dust pass delayed short cycles

**Found by** an independent test of d71b2cb3. With 300 restricted accounts behind 500,000 debts, a 2-hop cycle that a deposit had
funded settled after 51 s instead of 2 to 4 s.

**Cause.** Only a posting interrupted the [exhaustive pass](dust-blocks-funded-cycles.md). Any other change waited for its whole queue.

**Fix.** Such a change suspends it for one bounded pass. It then resumes for at least a second. Cancelling it was rejected: each of its
own cycles is a change, and would repeat all earlier searches.

**Cost.** While the view changes, an exhaustive pass shares its time with bounded passes.

**Test.** `TestExhaustiveDustPassIsSuspendedForANewlyFundedCycle`.
