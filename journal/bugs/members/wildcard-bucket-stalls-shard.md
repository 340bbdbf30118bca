# Names with wildcard keys stalled shard 1

**Found by** an independent test of [the wildcard keys](capital-names-refused.md), on separate processes.

**Symptom.** With 40,000 members that differ only in `i` and `l`, one post to 3,000 look-alikes was `UNAVAILABLE`, and other cycles took 3 to 6 s.

**Cause.** The state machine compared, copied and sorted all of those members' keys for each name.

**Fix.** A look-up skips a bucket of over 32 keys, and a new name that needs such a bucket is refused: by the registry, the file reader and
`reapply`'s prediction. The rule reads only the bucket's size, which a snapshot does not change. The calls of the same test now take 0.6 s,
and its cycles at most 0.5 s (one run).

**Cost.** Such a name is refused even if it has no look-alike, also after the other names' removal. A post to it can get `NOT_FOUND` instead of the
name of a member that it resembles.

**Tests.** `TestWildcardNameIsRefusedInsteadOfComparedWithALargeBucket` and `TestWildcardsOfLongKeysAndLargeBucketsAdmitNoLookalike`.
