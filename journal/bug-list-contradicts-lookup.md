# A list showed PENDING after SETTLED, and a cycle ID was unknown without the shard

**Found by** an independent check of clients' requests and replies.

**Symptom.** Without any fault, a list had a cycle in flight for which `GetCycle` had answered `SETTLED`. While the shard was
down, `GetCycle` found a settled cycle by its `submission_id`, but not by its `cycle_id`.

**Cause.** A look-up reports what the ledgers prove, and a list only what the shard has logged. A ledger indexed a hashlock only
if a timeout or a relay had ended the swap.

**Fix.** A look-up that is ahead of the shard waits up to 1 s for it to log the outcome. From version 4 on, the claim of leg 0
is indexed by its hashlock too; a settled cycle can be derived only if that ledger answers anyway.

**Still open.** A shard that answers reads, but cannot log the outcome within that second, lists the cycle as in flight. Waiting
longer would deny the outcome its bound, and lists do not read the ledgers.

**Cost.** One index entry for each settled cycle.

**Tests.** `TestListAgreesWithAnEarlierLookUp`, `TestSettledCycleIsFoundByItsCycleIDWithoutTheShard` and
`TestKnownIssueListAgreesWithALookUpWhileTheShardMissesTheOutcome` in `internal/settlement/outcome`.
