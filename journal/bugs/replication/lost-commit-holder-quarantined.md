# A majority that had lost a commit quarantined its holder

**Found by** a review of the [late witnesses](rollback-witnesses.md).

**Symptom.** A late witness had stopped a rolled-back group. A member that got back its disk with the lost commit failed as corrupt, before
any acceptance. A quarantine keeps the files, so nothing was deleted.

**Cause.** The two other members agreed on the digest of their diverged log, and were a majority.

**Fix.** The digest of a peer that reports a lost commit stops no member. After `cluster accept-loss` it does again.

**Cost.** Until then, a difference only fires the alert. The group is fenced meanwhile.

**Test.** `TestMajorityThatReportsALostCommitDoesNotQuarantineItsHolder`.
