# A backup failed on a shard that was not upgraded yet

**Found by** an independent test of the operator's tools. The hold of a shard's admission had introduced it.

**Symptom.** `cluster backup` of the new binary on nodes of 0.3.0 ended with "no reply within the submit timeout" from a healthy shard.

**Cause.** A command carries its sender's version, and a group refuses a later one than its own. So the answer "no hold" never came.

**Fix.** The backup reads the members' versions, and sends no hold to a shard of an earlier one.

**Cost.** One status call for each shard in the pause, which takes 1 s if a member is silent.

**Test.** `TestBackupSendsNoHoldToAShardOfAnEarlierVersion`.
