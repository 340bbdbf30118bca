# `net` cleared 180% of its exact bound

**Found by** an independent test of the file tools.

**Symptom.** With over 10^18 minor units between one pair, all three bounds were below the plan's value.

**Cause.** The bounds were computed on the planner's graph, which caps a pair at what one leg can carry.

**Fix.** For the bounds, such a pair has several edges. The hop-limited bound of a capped graph is not used.

**Cost.** None.

**Test.** `TestBoundCoversPairsAboveMaxAmount`.
