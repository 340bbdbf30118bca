# `backup verify` reported an expired chunk as damage

**Found by** an independent test of users' reports.

**Symptom.** The retention deleted the oldest period during a verification, which then failed.

**Cause.** The reader trusted the manifests that it had read at its start.

**Fix.** A missing chunk counts as expired if no present manifest lists it. The replay comes first, and is repeated if its own state has expired.

**Cost** (from the code, not measured). A verification can read the manifests, and replay, again.

**Tests.** `TestVerificationTellsAnExpiredChunkFromALostOne`.
