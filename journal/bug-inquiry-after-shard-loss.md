# A repetition after a shard's loss split a cycle, or was refused despite its claims

**Found by** independent tests of the protocol on separate processes.

**Symptom.** A cycle was claimed on two ledgers while a third was cut off. The shard lost its disks, the loss was accepted, and the client
repeated the submission. The third ledger then refunded its leg. Without that, the repetition was still `REFUSED` although every leg was
claimed, or paid again if the debts and funds sufficed.

**Cause.** The shard started a new cycle under a new hashlock, and the ledgers took it. Its record, with its marker, hid the claim, and the ledger
answered an inquiry that no ledger could have claimed.

**Fix.** A record with an attempt of another first timeout excludes no ledger. From version 5 on, a ledger with a locked or claimed leg
of a client's ID rejects another cycle with it, and writes no marker. The shard then derives the outcome from the earlier cycle's legs. If those
differ from the submission or have expired, it withdraws the new cycle, and the answer is `ID_CONFLICT`.

**Cost.** One more look-up of a used ID for each client's swap on each ledger. The repetition waits for every leg of the earlier cycle.

**What is left.** The outcome has the new cycle ID. A shard that reaches none of the ledgers refuses the repetition, and so does one that
first gets the ID with a leg on another ledger. After a withdrawal the first content also gets `ID_CONFLICT`.

**Tests.** `TestMarkerOfAnotherCycleWithTheIDExcludesNothing` in `internal/settlement/ledger`, and `lost_shard_test.go` in
`internal/settlement/outcome`.
