# A disk that no acceptance compares can join another history

**Found by** a test of the limits of the [comparison before an acceptance](bug-accepted-loss-joins-logs.md), in the core's harness.
It has not been run on processes, and is open.

**Symptom.** A rolled-back group has served in the term of its lost commits, and has accepted the loss. A member then gets back a disk with
those commits. It lifts its fence with another state than its peers. Only a later comparison of digests can quarantine it.

**Cause.** The leader's log has another entry with the disk's last term and index, so Raft appends to it. Only `cluster accept-loss` compares logs.
From reading, the same holds for a disk that returns before the loss is reported, or that ends the report because it has the witnessed commit.

**Rejected, from reading.** A quarantine of every log from before the epoch would also hit a member that has only missed the acceptance.
The leader could repeat entries for a comparison, but a follower of format 4 ignores an append that starts below its commit index.

**Fix to try.** Put a fenced member's `LogEnd` into its questions, and let the answers say whether the peer's log contradicts it.
That changes `MemberReport` and every restart, and has not been tried.

**Test.** `TestKnownIssueDiskThatReturnsWithoutAnAcceptanceJoinsNoOtherHistory`.
