# A replaced member confirmed a voting record

**Found by** an independent test of the replication. No release has this bug.

**Symptom.** A member restarted with a cluster file from before a replacement, while the successor and the third member were down and the
predecessor ran. The two formed a majority, and a confirmed deposit was lost.

**Cause.** A member forgets an [adopted successor](replaced-member-votes.md) when it restarts. That was safe while it had to hear the third
member. With a [voting record](two-members-stop.md), the predecessor's confirmation completed its survey.

**Fix.** The record holds the latest generation of each member, and its owner refuses the messages of earlier ones. Without a record it still
has to hear the third member.

**Not built.** Discarding a record that is ahead of the cluster file is as safe, but that restart would wait for every member.

**Cost.** 32 bytes in each record. Putting an old cluster file back does not undo a replacement.

**Test.** `TestPredecessorConfirmsNoRecordOfARestartedPeer`.
