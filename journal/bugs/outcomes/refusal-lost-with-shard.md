# After a shard's loss, a refused submission settled, and a reuse took its ID

**Found by** reviews of the fixes for [repetitions](refunded-repetition-settles.md) and [reuses](inquiry-after-shard-loss.md)
after a shard's loss, and shown in simulation.

**Symptom.** A cycle was `REFUSED` while its only ledger was down. The shard lost its data before that ledger's return, and the
repetition was `SETTLED`. A reuse of a settled ID also got an outcome, if it shared no ledger with the first use.

**Cause.** Only the shard had the refusal. After its loss, it also asked only the new cycle's ledgers about the ID.

**Fix.** Before it logs such a refusal, the shard writes its marker to every other available ledger, as a gateway does. For `id_retention`
after a loss, it reads each client's ID on every available ledger before it reserves. It aborts the cycle with the reason of a marker that
has its digest, and withdraws it if the ID has other content. Both use existing commands, so no replicated rule changes. A gateway prefers a
marker on the cycle's own ledgers, whose reason the shard adopts if one of them returns meanwhile.

**Cost.** Such a refusal takes one commit longer, and stores a marker on each ledger. After a loss, each client's cycle waits for one
batched read. Any ledger that falls silent delays both until it counts as unavailable, about 3 s. One that answers only status queries
delays them by 10 s.

One run of each build on real processes, on a shared machine, with batches of 300 submissions:

| Batch | 66b26493 | With the fix |
|---|---|---|
| First use, with the only ledger down | `REFUSED` in 2.2 s | `REFUSED` in 2.4 s |
| Its repetition after the loss | `SETTLED` | `REFUSED` |
| Reuse of settled IDs on other ledgers | `SETTLED` | `ID_CONFLICT` in 30 s |
| Repetition of those IDs' first use | `ID_CONFLICT` | `SETTLED` |
| 5,000 new cycles | 0.9 s | 1.1 s |
| New cycles, just after another ledger is paused | 0.4 s | 3.6 s |

**Tests.** `other_ledgers_test.go` in `internal/settlement/coordinator`. It replaces two expected failures whose simulated shard was rolled
back without an acceptance, which a real group does not serve. `TestRefusalWithoutALedgerIsReadFromTheOtherLedgers` and
`TestLostRefusalIsRepeatedAfterAReuse` cover the gateway.

## Still open

The ID counts as new if no ledger with a trace of it answers (`TestKnownIssueLostIDDoesNotSettleWithoutAnyLedgerThatHasIt`). That includes a
refusal by a shard that reached no ledger at all.

In that test, only ledger 1 has the trace, and it is cut off. `TestNewCycleSettlesAfterAShardsLossWithoutAnotherLedger`
runs the same steps without the first use. The shard and ledger 2 have the same state and get the same answers in both, so they decide
alike. That was first listed as impossible to fix, but the brief allows both to be refused. For `id_retention` after a loss, the shard could refuse a client's unknown ID while any ledger is unheard.
Each ledger's outage in that period would then stop every submitted cycle of that shard. A refusal that no ledger has stored needs more: IDs that name the shard's incarnation. Neither was built.

## Later

Version 7 replaces these rules: see [one decider for each fact](../../decisions/one-decider-for-each-fact.md), and the known issues for what remains.

## A refusal without any marker, again

**Found by** a review of the known issues. Version 7 had dropped the copies, so the first symptom above had returned.

**Fix.** Before the shard logs such a refusal, one available ledger outside the cycle stores its marker. The shard repeats that each second, on the next ledger, for at most 5 s. After a loss, a marker
of the cycle's own content on another ledger aborts it with the marker's reason. Both use existing commands. Gateways need no change, because they already read a marker on any ledger as a refusal.

**Not built.** A copy on every ledger would survive more faults, but multiplies the writes that follow a ledger's failure by 13.

**Cost.** One commit more for a submitted cycle whose ledgers are all down, or have distant clocks. Found cycles and settlements are unchanged.

**Tests.** `TestRefusalWithoutAnyOfItsLedgersSurvivesTheShardsLoss` and `TestLostCopyOfARefusalIsSentAgainBeforeTheOutcome`.
