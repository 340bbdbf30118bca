# One wrong bit in `owner` kept a replica down

**Found by** an independent test of the storage.

**Symptom.** With one wrong bit in every file of its data directory, a replica exited at each start, instead of catching up.

**Cause.** `owner` has no checksum, so damage looked like the directory of another cluster.

**Fix.** `owner.copy` holds the text twice more. If a copy matches the configuration, and `owner` differs in one byte or does not
begin like such a file, `owner` is written again. A checksum inside `owner` was rejected, because release 0.3.0 compares the whole
file, and must still start until its group has taken up the new rules.

**Wider damage.** Two truncated files were still refused, although absent ones are written again. An `owner` that is not a
complete text of a known version is now written again if a copy matches, or if neither file names another owner or another cluster's ID.

**What cannot be repaired.** Damage that leaves the complete text of another owner, in more than one byte or in every copy, gives
the very files of that owner's directory, which must be refused.

**Tests.** `TestWrongBitInEveryOwnerFileIsRepaired`, `TestOwnerOfAnotherConfigurationIsStillRefused`,
`TestTruncatedOwnerFilesAreRepaired` and `TestDamagedOwnerFileIsRepairedUnlessAFileNamesAnotherOwner`.
