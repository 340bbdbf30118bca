# A cycle with a lost leg never ended, and every backup failed

**Found by** an independent test of the protocol, on real processes.

**Symptom.** A ledger lost its disks between a lock and its claim, and the loss was accepted. From then on `cluster backup` failed with
"1 cycles still have no outcome".

**Cause.** The shard counted the lost leg as open, and the ledger answered each claim with `NOT_FOUND`.

**Fix.** A leg is lost once its ledger has an accepted loss, is past the first timeout, and has no leg of the attempt. When only such legs
are open, the shard reads every ledger again. It logs `SETTLED` if a gateway has recorded that, `PARTIAL` if another leg is claimed, and
otherwise `REFUNDED`. A gateway now derives `REFUNDED` in that last case too. It derived `REFUSED`, which a shard cannot log after REVEAL.

**Cost.** For 10 minutes after the loss, a cycle that times out without a marker, and lacks only that ledger's lock, is `REFUNDED` instead of `REFUSED`.

**Tests.** `lost_data_test.go` in `internal/settlement/coordinator`.
