# A starved follower delayed a failover

**Found** by an independent test of slow followers, in its control runs. Release 0.5.0 has the bug too.

**Symptom.** If a ledger's leader was killed while a follower had 9% of a core and a backlog, commits stopped for up to 12 s. Nothing was lost.

**Cause.** A node's [thread count](../../decisions/process-tuning.md) follows its CPU usage, so that follower ran with `GOMAXPROCS=1`, and its apply loop never blocked. A message passes through several goroutines,
and each waited for the apply loop's time slice. In seven traced runs, the median round trip of an append was 115 to 512 ms. A failover needs about six round trips, and more if a candidate's timeout expires first.

**Fix.** A replica whose entries have been due for a second uses at least three threads, as it already did on a machine that gave it a whole core. The median round trip was then 29 to 115 ms in eight traced runs.

The follower ran for 3 of every 33 ms, and the leader was killed after 12 s of load. Six clusters ran at once, each on four cores of a shared machine, with the binaries in rotation.

| Code | Outages, s | Over the limit of 4 s |
|---|---|---|
| 0.5.0 | 0.20, 1.15, 1.17, 1.78, 1.78, 1.83, 2.12, 2.30, 2.54, 3.92, 5.09, 6.16 | 2 of 12 |
| ea3e476f | 0.57, 0.70, 0.96, 1.02, 1.09, 1.41, 2.67, 2.80, 6.51, 9.83, 10.52, 11.28 | 4 of 12 |
| **With the fix** | 0.20, 0.34, 0.34, 0.35, 0.37, 0.43, 0.60, 0.85, 1.05, 1.08, 1.40, 2.12 | 0 of 12 |

After 50 s of load, the outages with the fix were 0.40, 0.42, 0.48, 0.51 s. The first two rows have the same median. They are too few to tell whether the second has a longer tail. No traced run exceeded 4.1 s.

**Wrong guesses.** The rules for [starved leaders](starved-leader.md) are disabled on one host, where these runs were. The follower's log writes mostly took under 150 ms, and the log archive attached within about 10 ms of an election.

**Cost.** Such a replica may also start one apply worker, which adds a tenth to its apply loop's CPU time. Its rate of applying entries was not measured.

**Tests.** `TestThreadCountFollowsUsage` and `TestMemberWithASlowStateMachineReportsItsBacklog`. The virtual-time harness has no goroutines, so it cannot show the cause.

## Slow votes and the way back

Both rules were also in 0.5.0.

**A candidate started its next pre-vote after 150 to 300 ms,** and then ignored the vote that arrived. A voter whose write was slow did the same, and so deposed its candidate.
A candidate now repeats its request instead, for up to 2.4 s, unless a vote is refused or another member campaigns. A voter waits for its own write. A split vote is therefore resolved as fast as before.
The first version repeated the request before the candidate's term was durable, which the fence forbids; `TestCandidateRepeatsNoVoteRequestBeforeItsTermIsDurable` guards that.

**A leader that heard no quorum for 500 ms told a follower to campaign,** even one with a backlog, which transferred the leadership back. That followed the failover in 4 of the 12 runs, for 0.4 to 0.7 s.
It now tells a lagging follower only if the followers are a quorum without the leader.

**Cost.** A candidate whose voter has moved to a higher term, and does not campaign, learns that up to 2.4 s later. A leader that hears nothing beside one lagging follower steps down after 1 to 2 s, where it handed over after 0.5 s; nothing can commit meanwhile.
The outages above were not measured again.

**Tests.** `TestCandidateAwaitsTheVoteOfASlowFollower`, in which the election needed two to four terms, and `TestStallOfTheOnlyFollowerLeavesTheLeadershipWithoutABacklog`.
