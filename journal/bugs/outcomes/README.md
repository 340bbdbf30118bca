# bugs/outcomes

- [An added shard refused its first cycles](added-shard-refuses-cycles.md)
- [One dead ledger stopped an agent on every ledger](agent-blocked-by-dead-ledger.md)
- [An agent's locks queued behind those of aborted attempts](agent-locks-ended-legs.md) (known issue)
- [Eight dead ledgers starved an agent's locks on healthy ledgers](agent-starved-by-many-dead-ledgers.md)
- [A refund by the shard loses the lock reports](cancellation-drops-lock-reports.md)
- [A shard held an escrow although every ledger had answered EXPIRED](cancellation-needed-stopped-ledger.md)
- [A statement lost the reference and the unpaid row of a debt that was cancelled in flight](cancelled-in-flight.md)
- [A cycle was REFUNDED, and then REFUSED](early-lock-report.md)
- [A list of cycles never ended while cycles finished](endless-cycle-list.md)
- [A found cycle had no outcome while its shard was down](found-cycle-without-outcome.md) (known issue)
- [A derived settlement read as IN_DOUBT after its shard's return](in-doubt-after-derived-settlement.md)
- [A refunded cycle reads as IN_DOUBT](in-doubt-after-refunded.md) (known issue)
- [A settled cycle read as IN_DOUBT](in-doubt-after-settled.md) (known issue)
- [A submission was answered IN_DOUBT, and was later NOT_FOUND](in-doubt-becomes-not-found.md)
- [A repetition after a shard's loss split a cycle, or was refused despite its claims](inquiry-after-shard-loss.md)
- [A refund by an inquiry loses the lock reports](inquiry-drops-lock-reports.md)
- [A refusal after the last attempt had no reason](last-attempt-without-reason.md)
- [A ledger's outage was reported as the coordinator's](late-cancellation-reason.md)
- [A submission ID older than `id_retention` does not count as new](late-marker-outlives-id.md)
- [A leg waited under a refusal marker, and its ledger panicked at every start](leg-queued-under-marker.md)
- [A list showed PENDING after SETTLED, and a cycle ID was unknown without the shard](list-contradicts-lookup.md)
- [A conflict read as REFUSED from a copied marker](marker-without-its-conflict.md)
- [An explanation denied a cycle during an outage](no-cycle-in-outage.md)
- [Without its shard, one submission ID got two outcomes or two reasons](one-id-two-verdicts.md) (known issue)
- [Escrows were held past their bound](overdue-escrow.md) (known issue)
- [A submission was answered OVERLOADED, and settled](overloaded-submission-settles.md)
- [A relay above 8 MiB stopped a watcher for good](oversized-relay.md)
- [After a shard's loss, a reuse took a settled ID during a ledger's outage](partly-reachable-reuse.md)
- [A recorded refund was in no filtered list](recorded-refund-unlisted.md)
- [A refund changes its cycle ID](refund-changes-cycle-id.md)
- [A refund's record expires during its ledger's outage](refund-record-expires.md)
- [After a shard's loss, the repetition of a refunded submission settled](refunded-repetition-settles.md)
- [A reuse got ID_CONFLICT first and REFUSED later](refusal-after-conflict.md) (known issue)
- [A refusal changed its cycle ID when its shard returned](refusal-changes-cycle-id.md)
- [After a shard's loss, a refused submission settled, and a reuse took its ID](refusal-lost-with-shard.md) (known issue)
- [The repetition of a refused submission got ID_CONFLICT](refusal-without-marker.md)
- [A refused found cycle named no debt for legs that had been in escrow](refused-cycle-debts.md)
- [A submission that was refused for good settled, or lost its ID to a reuse](refused-submission-settles.md)
- [An agent that rejected one cycle was left out of all](rejected-cycle.md)
- [A repeated claim was NOT_FOUND, although it had paid](repeated-claim-not-found.md)
- [A repeated command for a cancelled debt answered INVALID_AMOUNT](repetition-after-cancellation.md)
- [Without the shard, a reused ID got the outcome of its first use](reuse-matches-first-use.md) (known issue)
- [A reuse took the ID of a refused submission](reuse-overtakes-refusal.md) (known issue)
- [A set-off leg was claimed after its published timeout](set-off-timeout.md)
- [A settled cycle showed a claimed leg as unseen](settled-leg-unseen.md)
- [Two shards admitted one submission ID](shard-count-falls.md)
- [The limits on submissions in flight counted no bytes](submission-bytes.md)
- [The unconfirmed cycles lacked a refunded one, and included every old refusal](unconfirmed-cycles.md)
- [A documented setting split cycles](unguarded-cycles-split.md)
- [A gateway gave final answers that no ledger had stored](verdict-without-ledger.md)
- [Cycles on an unreachable ledger delayed other submissions](waiters-of-unreachable-ledger.md)
- [A withdrawn reuse made the original a conflict](withdrawn-reuse-conflicts.md)
