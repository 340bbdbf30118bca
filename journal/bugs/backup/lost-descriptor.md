# One small object could make a backup useless

**Found by** an independent test of backups in a bucket.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without an intact `backup.json`, the copies ended, and no restore or `copy-days` ran. | Every reader needed its cluster ID. | The ID comes from a manifest that the key decrypts, and the next copy stores the object again. | `TestBackupOutlastsItsDescriptor` |
| A truncated `used-index.json` passed `backup verify`, and failed every restore. | Only a restore read it. | It counts as deleted, and the restore replaces it. `backup verify` reads it too. | `TestDamagedIndexRecordPreventsNoRestore` |
| `backup status` exited with 0 for a lost moved day while its ledger was silent. | The check dropped the ledger's error. | It reports it. | `TestCheckOfMovedDaysReadsEachRecord` |

**Cost.** Nothing measurable: the manifests are listed once more only while the descriptor is lost. `backup status` fails while a ledger is silent for 3 s.
A restore without its index record has no protection against a slow clock, as with a read-only backup.
