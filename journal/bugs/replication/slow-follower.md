# A very slow follower stays behind

**Found** in the project's own records. It is open: the follower stays behind, and only its disk is a hard bound on its log.

**Symptom.** A follower that applied entries at under half of the log's rate fell behind without a bound, and was not ready. One above half made its leader refuse work.

**Cause.** A follower had to apply every entry, so it kept up only if the group refused the share of the work that it could not do.

**Partial fix.** [A majority sets the pace](../../decisions/majority-pace.md). The follower counts for commits, but its lag grows for as long as the load exceeds its speed.

**Failed attempts.** Skipping the backlog with a snapshot [stopped the group after a failover](backlog-skip-blocks-failover.md), and was removed.
The throttle's limit was lowered from a half to a quarter. Followers at 40% and 50% then stayed ready, but one that fell to a fifth of the rate made its leader refuse work.

## A bound on its log

A follower that counts for commits must store every entry. Its log is therefore bounded only if it skips entries, stops storing, or slows the group.

| Option | Verdict |
|---|---|
| Skip the backlog with a snapshot | Removed, as above. A snapshot also holds the whole history |
| Stop storing at a bound | The group then has no spare, and stops at the next failover until a snapshot has arrived |
| Always slow the group at the bound | A follower at 1% would hold its ledger at 1% until an operator acts |
| **Slow the group at the bound, unless that takes over 80% of the time** | Chosen |

The bound is the disk's free space, and at least 128 MiB: a backlog may take half of what it found. Above it, the replica reports a [shortage](../../decisions/resource-shortage.md) of `cpu`, and the gateways refuse new debts with its name.
It goes on storing and voting, so a failover is as before. A replica that is slower still, or hung, asks for nothing. It counts for commits until [its disk is full](full-disk.md), and a spare then replaces it.

**Cost.** Beyond the bound, one slow follower sets the pace of new debts again. One that is too slow causes 16 s of refusals first.

**One run on real processes.** A follower with 3% of a core and a disk of 450 MiB asked for refusals at a backlog of 195 MiB, gave up after 16 s, and was suspended 62 s later. Its group went on committing.
Followers with 7% and 14% did not reach the bound, so the steady state beyond it is tested only in a model.

**The bound is soft.** A ledger refuses a debt when it applies it, so the refused requests are logged too. In that run, clients that retried after 100 ms still grew the log by 2 MiB/s, against 5 before.
It holds only if clients back off, or if the follower applies refusals fast enough. The leader's throttle refuses before the log, but would also refuse payments and reservations for the sake of one replica. That was not built.

**Tests.** `TestBacklogOfASlowReplicaStaysWithinHalfOfItsDisk`. `TestMajorityKeepsItsRateBesideASlowFollower`. `TestKnownIssueVerySlowFollowerKeepsUp` shows what remains.

## A full disk stopped a healthy majority

**Found by** an independent test of the bound, which caused it.

**Symptom.** After one replica's disk had filled, its idle ledger refused 87 of 100 posts.

**Cause.** Each retry of the suspended replica replayed its log, which counted as a backlog above its free space. The gateways then kept that report for 30 s after the replica had stopped again.

**Fix.** A replica reports no backlog until it has been ready once, and a gateway drops that report when its stream ends. The same run now has no refusal.

**Cost.** Nothing measurable: one readiness check for each sample, until the first success. The bound does not protect a replica that has not caught up since its start.

**Tests.** `TestReplicaAsksForNoRefusalsUntilItHasCaughtUp`, `TestBacklogOfAStoppedReplicaRefusesNothing`.
