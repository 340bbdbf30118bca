# A restart during a rebuild left a whole copy unproven

**Found** by `cervane chaos --seed 918274 --duration 60s` on starved cores.

**Symptom.** Two ledgers and the shard were destroyed, and every process was killed while they loaded the log archive's copies. One ledger then reported a loss and waited for `accept-loss`, although its copy was whole.

**Cause.** The shard's replicas are the ledger's witnesses and had lost their files, so only the gateways and `was_attached` could [prove the copy](../../decisions/log-archive.md#a-partitioned-archive).
The archive keeps that flag in memory. Each replica had received it, but stored it only at the end of the download.

**Fix.** A replica stores a header with `was_attached` before the download. A later header inherits the flag if it has the same last entry, commit and time of append. The gateways must still confirm.
This proves no copy that an instant download would not have proven, because the header of a loaded copy was already kept for a later proof. The file is lost, rolled back and replaced together with the replica's data.

| Other option | Verdict |
|---|---|
| The archive stores the flag | Unsafe. The group can continue while the archive is down, and nothing would clear the flag. |
| The gateways suffice without the flag | Unsafe. Commits that only a destroyed shard has seen would be lost silently after a crash of the archive, where now that takes a partition. |

**Cost.** One small synchronized file for each rebuild; not measured. A running group does nothing new.

**Tests.** `TestRestartOfEveryProcessDuringARebuildNeedsNoDecision` and `TestAttachmentIsKeptOnlyForTheSameCopyAndData`.

## Still open

If the archive restarts before a majority of the replicas has requested the copy, the group still needs `accept-loss`, which keeps every write: `TestKnownIssueRestartOfTheArchiveBeforeARebuildNeedsNoDecision`.
The survivors of one power failure that also destroys both groups see the same as if the archive had stopped first, and the groups had continued without a gateway.
