# A list showed PENDING after SETTLED, and a cycle ID was unknown without the shard

**Found by** an independent check of clients' requests and replies.

**Symptom.** Without any fault, a list had a cycle in flight for which `GetCycle` had answered `SETTLED`. While the shard was
down, `GetCycle` found a settled cycle by its `submission_id`, but not by its `cycle_id`.

**Cause.** A look-up reports what the ledgers prove, and a list only what the shard has logged. A ledger indexed a hashlock only
if a timeout or a relay had ended the swap.

**Fix.** A look-up that is ahead of the shard waits up to 1 s for it to log the outcome. From version 4 on, the claim of leg 0
is indexed by its hashlock too; a settled cycle can be derived only if that ledger answers anyway.

That wait was not enough for a shard that answers reads but cannot hear a ledger, or has just returned. So a list also reads the
ledgers of the cycles that the shard has in flight. One with an outcome there is left out of a list of cycles in flight, and has
that status in a list of all. A list of finished cycles has it once the shard has logged it.

**Cost.** One index entry for each settled cycle. A page with cycles in flight queries their ledgers, waits 1 s for one that is
down, and can be shorter than its limit.

**Tests.** `TestListAgreesWithAnEarlierLookUp`, `TestSettledCycleIsFoundByItsCycleIDWithoutTheShard` and
`TestListAgreesWithALookUpWhileTheShardMissesTheOutcome` in `internal/settlement/outcome`.
