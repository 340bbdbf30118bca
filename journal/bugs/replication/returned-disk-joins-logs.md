# A disk that no acceptance compared joined another history

**Found by** a test of the limits of the [comparison before an acceptance](accepted-loss-joins-logs.md), and then shown on processes.

**Symptom.** A rolled-back group had served in the term of its lost commits, and a member got back a disk with those commits.

| The disk returned | Before the fix | After it |
|---|---|---|
| After the acceptance (1 run) | Unfenced with another state for 31 ms, until the digests quarantined it | Quarantined while fenced |
| Before the loss report (1 run) | The same, for 87 ms | Quarantined while fenced |
| With the longest log, at a start of the group (2 runs) | It led for about 1 s, and the others joined its log, until a late witness stopped them. `accept-loss` then took the logs for equal, and the digests quarantined the only unmixed one | All stay fenced. `accept-loss` refuses until the operator has selected either history |

**Cause.** The leader's log had another entry with the term and index before its append, and Raft compares only those two.

**Fix.** Until a follower has acknowledged an append in its term, a leader sends the index, term and hash of the preceding entries, back
to a timed one, whose entropy identifies the history. They travel in the append's unused `Context`, which earlier builds ignore.
A member with other data at such a term and index ignores that leader, and refuses it further votes. One history never has such a pair.

- If the leader lifts its fence, a quorum has continued its history. The member is quarantined, which keeps its files.
  A returned disk and an empty member [were such a quorum too](returned-disk-is-elected.md).
- Otherwise the leader may be the one with the returned disk. Running members elect another; fenced ones report lost data.

**Cost.** After an election, the leader and each follower usually read and hash one entry for each probe. No message, wait or stored value is added.

**Rejected, from reading.** A quarantine of every log from before the epoch would also hit a member that has only missed the acceptance.
A `LogEnd` in the survey's questions misses logs that end in different terms, and a peer's log can change after its answer.
A quarantine at the first conflict would let one returned disk displace the two members that have served.

**Tests.** `TestDiskThatReturnsAfterAnAcceptanceJoinsNoOtherHistory`, `TestDiskThatReturnsBeforeALossReportJoinsNoOtherHistory`,
`TestElectedDiskOfAnotherHistoryWaitsForTheOperator`, `TestRunningMembersDeposeAnElectedDiskOfAnotherHistory`.

Fingerprints need the entries, and a build after state-machine version 4. [Term IDs](returned-disk-after-compaction.md) outlast a compaction.
