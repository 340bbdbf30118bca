# A restore lost the writes of intact groups

**Found by** a review of the [continuous backup](../../decisions/continuous-backup.md).

**Symptom.** While one group was detached from its log archive, the others were still copied. A restore discarded all those copies, and took every group back to the time of that detachment.

**Cause.** It knew only consistent states, because copies of different times have split cycles.

| Option | Verdict |
|---|---|
| Repeat the later commands on the consistent state | That was `reapply`, which had nine known losses or wrong answers |
| Keep the later copies behind a flag | The default would still lose confirmed writes that the backup has |
| Record a loss only for the groups with an earlier copy | The others' copies must then be proved consistent, which takes a barrier with several archives |
| **Give each group its latest copy, and start it in a new loss epoch** | Chosen. The [completion of lost legs](../../decisions/completion-of-lost-legs.md) then applies unchanged, and no ledger resumes before it |

**Fix.** The restore stores the epoch's first term in each replica, and no replicated rule changes. It does so only if the last copy has no consistent state, and some group has later entries.
`cluster bootstrap` gives the present settings to a group whose copy lacks them (`TestBootstrapRestoresTheSettingsThatALedgerHasLost`). A first attempt did that in `complete-legs`, but such a group is not ready, so the bootstrap never ended.

An independent test then showed that the completion of an intact ledger copied an old escrow cap from an earlier copy, because it took every other ledger for newer. It now skips a ledger whose overlapping loss began earlier,
to within about a second (`TestCompletionTakesNoControlFromAnEarlierCopy`). That costs one status of each ledger.

**Cost.** Such a restore needs `complete-legs` for every ledger, and the earlier groups' lost writes before it resumes. Its audit reports an accepted loss. `--time` gives the consistent state as before.
With 3 ledgers on three loopback hosts, and a ledger and the shard 13 s behind, two rounds of `complete-legs` took 2 s and completed 293 legs. No cycle was split, and three closed days verified.

**Tests.** `TestRestoreKeepsTheWritesOfAnIntactLedger`, `TestRestoreKeepsTheLaterCopiesAndCompletesTheLegsOfAnEarlierOne`.

## Still open

The completion finds a lost leg in the other groups' history. So the restore takes the consistent state if that history may have expired (`TestKnownIssueRestoreKeepsTheWritesBeyondTheHistoryRetention`), or if an added group has no copy.
It needs that state before version 8 too, where a restored ledger takes no deposit for a waiting leg.

An independent test of the fix showed that it shares a [limit of the completion](../../decisions/completion-of-lost-legs.md). A cycle with legs only on the earlier ledgers is undone, but the shard's later copy still answers `SETTLED`: 11 of 194 cycles after a detachment of 8 s.
No group has its secret. Restoring the shards to the consistent state would remove that answer, but every other lost leg would then have to be inferred. The former restore undid these cycles and all later ones.
