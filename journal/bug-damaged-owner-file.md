# One wrong bit in `owner` kept a replica down

**Found by** an independent test of the storage.

**Symptom.** With one wrong bit in every file of its data directory, a replica exited at each start, instead of catching up.

**Cause.** `owner` has no checksum, so damage looked like the directory of another cluster.

**Fix.** `owner.copy` holds the text twice more. If a copy matches the configuration, and `owner` differs in one byte or does not
begin like such a file, `owner` is written again. A checksum inside `owner` was rejected, because release 0.3.0 compares the whole
file, and must still start until its group has taken up the new rules.

**What is left.** Wider damage that spares the first bytes, or that also destroys both copies, is still refused like another
cluster's directory. The operator then empties the data directory.

**Tests.** `TestWrongBitInEveryOwnerFileIsRepaired` and `TestOwnerOfAnotherConfigurationIsStillRefused`.
