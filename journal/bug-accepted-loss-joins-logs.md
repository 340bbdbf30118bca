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

**Tests.** `TestDivergedLogsWithEqualTermsAreDetected`, `TestNoMemberAcceptsALossWithDivergedLogs`.
