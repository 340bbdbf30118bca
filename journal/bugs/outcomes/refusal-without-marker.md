# The repetition of a refused submission got ID_CONFLICT

**Found by** an independent test of clients' histories, on separate processes.

**Symptom.** A shard refused a cycle whose only ledger was down. Long after that ledger's return, the shard went down. A reuse of the ID was
then `REFUSED`, and the unchanged submission got `ID_CONFLICT`, until the shard returned.

**Cause.** The cycle had ended without a marker, so the reuse's marker looked like the first use.

**Fix.** From version 5 on, the record of such a cycle stays in the shard's replicated state until each of its ledgers has answered a marker
with the logged reason. A marker is repeated after 5 s. The record counts against no admission limit, and is not listed as unconfirmed.
A gateway's refusal had the same gap on the ledgers that the gateway missed, so it gets such a record when the shard logs it.

**Earlier fixes.** The first deferred a marker only if all of a cycle's ledgers were down. The second kept the markers in the leader's memory and
sent them once, so a leader change or one lost call lost them.

**Cost.** One more decision for each refusal at admission, and one command for each ledger of a gateway's refusal. A late marker also
[expires late](late-marker-outlives-id.md).

**Limits.** The records count at most 128 MiB, at 1 KiB plus the submission each. Beyond about 100,000, a refusal gets no deferred marker, because
an outage must not grow the state without a bound. Nor does a refusal whose ID a [withdrawn reuse](reuse-overtakes-refusal.md) has had.
A ledger that returns while the shard is down gets its markers only after the shard's return.

**Tests.** `unreachable_ledger_test.go` in `internal/settlement/outcome`, and `TestDeferredMarkersAreBounded` in `internal/settlement/coordinator`.

## Still open

`TestKnownIssueReuseOnALedgerWithoutTheMarkerKeepsTheRefusal` shows the last two limits. A ledger that returns while the shard is down has
the same state as if the reuse were the first use, which the gateway must refuse for good. Not tried, for the withdrawn reuse: keep a record
for the deferred markers when the shard logs the refusal for which it has reserved the ID.

## Later

Version 7 replaces these rules: see [one decider for each fact](../../decisions/one-decider-for-each-fact.md), and the known issues for what remains.
