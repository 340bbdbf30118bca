# A very slow follower stays behind

**Found** in the project's own records. It is open: the follower no longer slows its group, but stays behind.

**Symptom.** A follower that applied entries at under half of the log's rate fell behind without a bound, and was not ready. One above half made its leader refuse work.

**Cause.** A follower had to apply every entry, so it kept up only if the group refused the share of the work that it could not do.

**Partial fix.** [A majority sets the pace](../../decisions/majority-pace.md). The follower counts for commits, but its lag and its log grow for as long as the load exceeds its speed.

**Failed attempts.** Skipping the backlog with a snapshot [stopped the group after a failover](backlog-skip-blocks-failover.md), and was removed.
The throttle's limit was lowered from a half to a quarter. Followers at 40% and 50% then stayed ready, but one that fell to a fifth of the rate made its leader refuse work.

**Tests.** `TestMajorityKeepsItsRateBesideASlowFollower`. `TestKnownIssueVerySlowFollowerKeepsUp` shows what remains.
