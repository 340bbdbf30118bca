# An inquiry split a cycle after a shard's loss

**Found by** an independent test of the protocol on separate processes.

**Symptom.** A cycle was claimed on two ledgers while a third was cut off. The shard lost its disks, the loss was accepted, and the client
repeated the submission. The third ledger then refunded its leg.

**Cause.** The shard cancelled the repetition under a new hashlock. That record, with its marker, hid the claim, and the ledger answered
an inquiry that no ledger could have claimed.

**Fix.** A record with an attempt of another first timeout excludes no ledger. Only the query changes.

**Cost.** Such an escrow waits for the relay. The repetition is still `REFUSED`, because the shard has lost the first outcome.

**Test.** `TestMarkerOfAnotherCycleWithTheIDExcludesNothing` in `internal/settlement/ledger`.
