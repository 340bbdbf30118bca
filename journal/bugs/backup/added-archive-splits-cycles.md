# An added log archive spoiled the last cut of the old one

**Found by** an independent test of the operator's tools.

**Symptom.** One machine got the new cluster file a few seconds late during `cluster add archive`. A restore of that period had 30 cycles with only one paid leg.

**Cause.** The new archive's first response released entries, while the old archive still held the lease and counted the group as attached. A replaced archive in a partition had the same gap.

**Fix.** A token and the entry that renews the lease name their archive. Another archive releases nothing until that lease has ended, also under the next leader or after a restart.

**Cost.** A group stalls for up to 1 s when its archive changes. A renewing entry has two or three more bytes. The model in `spec/` has one archive, and does not cover this.

**Tests.** `TestAnotherArchiveReleasesNothingDuringTheLease`.
