# `backup status` on a damaged manifest stopped the backup

**Found by** an independent test of the backup's checks.

**Symptom.** After the status had reported a damaged manifest, no copy was made until someone deleted that object. Without the command, the next copy replaced it.

**Cause.** The repair made the copier forget its own manifest and read all of them, which failed at each attempt. A restart of the archive had the same effect.

**Fix.** The repair lists only the chunks, so the next copy replaces the manifest. A copier that starts with a damaged manifest begins a new one.
It reports the damage and prunes nothing, because that manifest's chunks are unknown.

**Cost** (from the code, not measured). Nothing is pruned while a manifest is damaged, so the location grows.

**Tests.** `TestStatusReportsADamagedManifestAndHasItReplaced`, `TestNewCopierContinuesAfterADamagedManifest`.
