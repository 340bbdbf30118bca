# A leg waited under a refusal marker, and its ledger panicked at every start

**Found by** a reading of the code, and then shown by an independent test with a short `id_retention`.

**Symptom.** A submission that had been refused for `CONTENTION` was sent again after its shard had forgotten it. The next
change of the payer's account panicked every replica, and again at each replay. With open debts, the leg was granted instead.

**Cause.** `checkNewLeg` returns a marker's reason before any other check. `reserveLeg` took that `CONTENTION` for a cause
to wait, and the queue's recheck trusted that a waiting leg has accounts and open obligations.

**Fix.** From version 4 on, a leg of a submission with a marker never joins a queue, and one that waits already is refused.
Entries of earlier versions keep their results, except where 0.3.0 panics: there the leg is refused, so a stuck ledger starts
again after the upgrade. A snapshot with such a waiting leg loads.

**Cost.** None.

**Tests.** `marker_queue_test.go` in `internal/settlement/ledger`.
