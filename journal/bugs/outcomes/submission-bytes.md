# The limits on submissions in flight counted no bytes

**Found by** a review of the limits.

**Symptom.** None was observed. A submission has up to 72 KiB, so the 187,500 that a gateway may have unanswered for one shard could
take 13 GiB there and on each replica of the shard, and its 100,000 unlogged refusals 7 GiB more.

**Cause.** The limits were chosen for submissions of about 200 bytes.

**Fix.** For each shard, a gateway answers `OVERLOADED` beyond 128 MiB of unanswered submissions. That bounds the shard's undecided
cycles too. It keeps at most 32 MiB of unlogged refusals; the others wait on their ledgers.

**Cost.** The limit in bytes is the lower one from about 700 bytes a submission on.

**Test.** `TestUnansweredSubmissionsAreLimitedInBytes` in `internal/settlement/outcome`.
