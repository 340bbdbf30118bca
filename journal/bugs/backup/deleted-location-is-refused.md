# A location that was deleted during a copy was refused afterwards

**Found by** a manual test of the moved days' second copy.

**Symptom.** After the location had been deleted under a running copier, every copy and `backup enable` failed with "expected an empty one".

**Cause.** The copy in flight stored its remaining chunks, saw that the earlier ones were missing, and deleted its manifest. The location then had chunks without `backup.json`,
and the check that protects another program's files took them for such.

**Fix.** Chunks without any manifest restore nothing, so such a location counts as empty: it receives copies, and its status fails until `backup enable`. Every name must be a chunk's, and the first must be encrypted with age.
A cleanup by the failed copy would not outlast a crash, and a claim from another host has no key to decrypt a chunk.

The new test also showed that such a claim panicked in the log archive if the location had a manifest and no readable `backup.json`, because it used that missing key. It now gets an error.

**Cost.** Nothing measurable: one more read in a location without a descriptor.

**Tests.** `TestLocationThatWasDeletedDuringACopyStartsAgain` and `TestLocationWithAForeignObjectIsRefused`.
