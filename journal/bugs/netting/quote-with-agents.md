# A deposit cleared less than its quoted lower bound

**Found by** an independent test of funding advice, on real processes.

**Symptom.** A deposit could clear less than its quote if a party of its cycles had no mandate.

**Cause.** [The third bound](quote-not-cleared.md) assumes that the member's cycles start before any receipt funds another
cycle. Three rules for parties without a mandate delay them.

| Rule | Cleared of the quote | Fix |
|---|---|---|
| What a cycle by mandate leaves of an account's funds is rounded again for a cycle that awaits a lock. | 960 of 1,024 | The bound counts 4/5 of the rounded funds, which is the least that remains in any order. |
| After a miss, the party's next cycle is a probe of one minor unit. | 3,984 of 4,096 | The bound leaves that party out. |
| The finder can fill a lock window with narrow cycles where the dry run took one wide cycle. | 11,264 of 16,384 | The bound counts only cycles of two hops through such a party. They go first, so the dry run has their number. |

**Cost.** In a cluster that has had a member without a mandate, quotes of the third bound are a fifth lower. A member without
a mandate whose cycles are all longer than two hops, and compete with other cycles, is quoted 0. Estimates are unchanged.

**Failed attempt.** 15,000 random books with one to three such parties showed none of the three, so the tests build their books.

**Tests.** `TestQuoteAllowsForTheRoundingOfRemainingFunds`, `TestQuoteLeavesOutAPartyThatAwaitsAProbe`,
`TestQuoteHoldsIfAnotherOrderFillsALockWindow`.
