# A graceful stop of a daemon left a connected majority fenced

**Found by** an independent test of drains and graceful stops. [Sealed records](../../decisions/sealed-records.md) had caused it; no release has it.

**Symptom.** One of three machines was down, and no machine rebooted. After `SIGTERM`, a replica resumed only with the peer that had been running.
If both running daemons were restarted, some groups stayed fenced until the third machine returned.

**Cause.** Every `SIGTERM` sealed the record, although it stayed in memory. And only a question carried the sealed ID: a guarantor that first received an answer
saw an unknown record, and forgot the sealed one. The model reads a record's seal in every message, so it did not show this.

**Fix.** A replica seals only while systemd shuts the machine down. Answers carry the sealed ID too.

**Cost.** A machine without systemd seals nothing.

**Tests.** `TestReplicaResumesWithEitherPeerAfterItsDaemonHasStopped` and `TestGuarantorAcceptsASealInAnAnswer`.
