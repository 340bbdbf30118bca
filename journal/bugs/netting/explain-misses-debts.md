# `explain` missed a held debt, and all but a pair's oldest 64

**Found by** a review of the earlier fixes of `explain`.

| Symptom | Cause | Fix |
|---|---|---|
| `NO_CYCLE` for a chain on hold, if the hold came while two legs of the pair were open | The finder's stream named no obligation of a leg, so the first leg to end counted for the held debt | An ended leg lists the IDs that it returns, or closes with a hold or a due time |
| A hop's `remainder` was 0.64 of 50.64, and a member was not told that its shortfall pays older debts | The finder knows only what one leg can carry | The gateway reads each pair's sum from its ledger |

**Cost.** A ledger reads the allocations of each ended leg when it reduces a batch for the finders; that was not timed. No stored
format changes, and earlier finders ignore the IDs. An operator's explanation takes up to 8 more queries and a member's one, and
waits up to 1 s for a ledger that is down, whose hop then keeps the finder's figure.

**Tests.** `TestExplainNamesAHoldUnderOneOfTwoConcurrentLegs`, `TestExplanationCountsDebtsBeyondThoseOfOneLeg`.
