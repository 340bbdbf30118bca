# On a slow clock, a restart reports an accepted loss again

**Found by** an independent test of the [term IDs](returned-disk-after-compaction.md), on real processes.

**Symptom.** A ledger was rolled back with its clocks 30 s behind, and `accept-loss` succeeded. Every node restarted before the ledger's
time had passed the lost commit, and the group reported lost data again.

**Cause.** Another ledger's watermark keeps the lost time. It has no term, so no loss epoch supersedes it.

**Failed attempt.** A member whose log has a loss epoch required no time. That removed the false report, but the group then served after
a second loss that only a watermark showed: `TestWatermarkShowsALossWithinALossEpoch` failed.

**Still open.** The watermark would need a term, which changes the ledger's replicated state. Another `accept-loss` restores service.

**Test.** `TestKnownIssueAcceptanceSupersedesAWatermarkWithSlowClocks`.
