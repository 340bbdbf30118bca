# A long look-alike key lost its wildcards

**Found by** an independent test of [the wildcard keys](capital-names-refused.md), on separate processes.

**Symptom.** `McIll Hall` and its Cyrillic look-alike both became members if a long Korean suffix followed.

**Cause.** The gateway replaces a key of over 128 bytes by its digest, which has no wildcards.

**Fix.** Such a key gets a second digest: that of the key without the difference between `i` and `l`, followed by those letters and wildcards.
The first digest stays, because earlier gateways compare it during an upgrade.

**Cost.** The second digest keeps 32 such letters, which bounds a request's size. Two long names that differ only in a later one count as look-alikes.

**Test.** `TestWildcardsOfLongKeysAndLargeBucketsAdmitNoLookalike`.
