# Look-alikes broke a refused removal and a large batch

**Found by** an independent test of the gateway.

## A refused removal

**Symptom.** A deposit made the removal of `alice` fail after `Alice` had been added during its wait. `alice` stayed removed.

**Cause.** The removal freed the name's look-alike keys at once, and `undoRemoval` ignored a match that was another member. An imported
look-alike had the same effect.

**Fix.** From version 5, a removal is pending until its gateway confirms it, or for 2 minutes. Meanwhile a new look-alike is `UNAVAILABLE`, and the name
can return beside an imported one. An undo that fails all the same is `UNAVAILABLE` and names the look-alike.

**Cost.** One more command and a few history keys for each removal. Once a name is removed, an addition reads one history key for each look-alike key.

**Tests.** `TestRefusedRemovalKeepsTheMemberDespiteAConcurrentLookalike`, `TestLookalikeIsAddedRightAfterARemoval` and
`TestPendingRemovalKeepsTheLookalikeKeys`.

## A large batch

**Symptom.** A batch of 4.5 MB with 9,900 posts to a long look-alike got `BATCH_TOO_LARGE`, although its parts for other ledgers applied.
`CheckObligations` failed likewise.

**Cause.** The ledger's command carries each rejection's message, of up to 850 bytes, which took it past 12 MiB.

**Fix.** The messages of one request share 1 MiB, with at least 200 bytes each. A longer one has its quoted values abbreviated.

**Cost.** In a batch of over 1,200 writes, a message may show only the start of a long name.

**Test.** `TestLargestBatchOfRejectedNamesHasAResultForEachItem`.
