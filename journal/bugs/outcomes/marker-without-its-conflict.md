# A conflict read as REFUSED from a copied marker

**Found by** an independent test of outcomes, on real processes.

**Symptom.** A reused ID got `ID_CONFLICT`, also when it was repeated without the shard. With the shard back and its own ledger down, it was `REFUSED`.

**Cause.** The repetition copied its marker to every ledger, but the [record of the conflict](refusal-after-conflict.md) was only on those of its own ledgers that had answered.

**Fix.** A gateway that has read that record sends it ahead of each marker. Leaving the other ledgers unmarked was the alternative, but one of the content's own that had
missed the record would still have got a marker alone.

**Cost.** One more used ID on each marked ledger, only for a conflict that is repeated without the shard. It needs no further round.

**Test.** `TestConflictStaysAConflictOnEachLedgerWithItsMarker`.
