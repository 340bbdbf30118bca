# A need that no provider could serve blocked those that one could

**Found by** an independent test of the money rules. 6 of 120 random books closed with an unpaid debt beside its debtor's idle cash and a willing provider.

**Cause.** The planner gave each member's spare cash to its largest shortfall before it knew any provider, and kept a provider's cash for its own transfers even if no swap had them. Every round repeated that plan.

**Fix.** A second pass offers every pair of remaining spare cash and shortfall, and frees the providers' cash. A transfer that conflicts with a path is postponed instead of dropped, and a swap that is skipped as too small uses up nothing.

**Rejected.** By reasoning: assigning cash only to routes with a provider misses the rings of members. Offering all pairs from the start loses the order that keeps the swaps few.

**Cost** (from the code, not measured). A second pass of the planner.

**Tests.** `TestUnservedNeedLeavesItsCashToTheOthers`, `TestSkippedSwapLeavesTheProviderToOthers`, and the property `TestPlanLeavesNoServableNeed`.
