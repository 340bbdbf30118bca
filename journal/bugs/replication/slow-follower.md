# A very slow follower stays behind

**Found** in the project's own records. It is open for a group whose snapshot is larger than the follower's backlog.

**Symptom.** A follower that applied entries at under half of the log's rate fell behind without a bound, and was not ready. One above half made its leader refuse work.

**Cause.** A follower had to apply every entry, so it kept up only if the group refused the share of the work that it could not do.

**Fix.** [A majority sets the pace](../../decisions/majority-pace.md), and a follower that falls behind gets a snapshot once that is smaller than its unapplied log.
A snapshot holds the whole history, so the follower of a ledger with a long one still lags, by at most that much log. It counts for commits meanwhile.

**Failed attempt.** The throttle's limit was lowered from a half to a quarter. Followers at 40% and 50% then stayed ready, but one that fell to a fifth of the rate made its leader refuse work.

**Tests.** `TestMajorityKeepsItsRateBesideASlowFollower`, `TestVerySlowFollowerKeepsUp` and `TestSlowFollowerSkipsItsBacklogAndCompactsItsLog`.
`TestKnownIssueSlowFollowerOfALargeGroupStaysReady` shows what remains.
