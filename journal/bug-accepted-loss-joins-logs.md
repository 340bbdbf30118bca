# An accepted loss joined two logs

**Found by** an independent test of `cluster accept-loss`.

**Symptom.** A rolled-back group served again in the term of its lost commits, until a late witness stopped it. One member got back its
latest disk. After the acceptance it led, confirmed a withdrawal, and was quarantined by the digests. The withdrawal was undone.

**Cause.** Both histories had entries with the same term and index, so Raft appended the suffix of one to the other.

**Fix.** A member that reports a loss compares each fenced peer's last position and time with its own log. If only the time differs, its status
says so and it refuses the acceptance. The command then calls no member, and the operator selects the history to discard.

**Cost.** A manual step, and up to 32 entries read for each peer in the status of a member that reports a loss.

**Rejected.** Digests are compared every 32 entries, so they miss a shorter divergence. An automatic quarantine of the minority would discard
the only copy of the lost commits.

**Limit.** Only the last position of each log is compared, by its time in milliseconds, and only with entries that are not compacted.
A build of state-machine version 4 compares nothing.

**Tests.** `TestDivergedLogsWithEqualTermsAreDetected`, `TestNoMemberAcceptsALossWithDivergedLogs`,
`TestAcceptanceIsRefusedUntilADivergedHistoryIsDiscarded`.

## Still open

An independent test of the limits found two cases in the core's harness. No fix has been tried.

- **Different last terms.** Both histories use term 2, and one continues in term 3. The other has one more entry of term 2, uncommitted.
  Neither log has the other's last position, so no member refuses. Raft replaces that entry, and the members lift their fences with
  different states: `TestKnownIssueDivergenceBeforeTheLastTermIsRefused`. If its holders know that entry to be committed, they are quarantined
  instead, unless [their records or digests prevail](bug-accepted-loss-elects-prefix.md): `TestCommitThatALaterTermReplacesQuarantinesItsHolders`.
  Another independent test showed the missing refusal on real processes, with an election in either history. `accept-loss` exited with 0,
  and the returned member was quarantined with index 600 against 79, which undid its 500 confirmed deposits. That happened in 4 of 6 runs
  with unequal terms, and in 2 of 2 on 1329f650. With equal terms the command refused, and the deposits survived the operator's selection.
  From reading: `hasDivergedFrom` compares only equal terms, so the election selects the history.
- **Compaction.** This has not been run on processes.
  No member refuses if the longer log is compacted through the last index of the shorter. At exactly that index, Raft
  joins the logs. Beyond it the leader needs a snapshot, which the harness does not transfer; it should replace the shorter history
  without the operator's selection: `TestKnownIssueDivergenceInCompactedEntriesIsRefused`. The test compacts the log directly, after the restart.

**Fix to try.** Let the first leader of a loss epoch send a snapshot to every follower, and let a follower accept no append before it.
That needs no comparison, so it also covers two last entries with the same time, which is untested. For the refusal, compare the time
at the last common position of two logs, and the digests of their checkpoints where that position is compacted.
