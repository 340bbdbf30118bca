# On a slow clock, a restart reports an accepted loss again

**Found by** an independent test of the [term IDs](returned-disk-after-compaction.md), on real processes.

**Symptom.** A ledger was rolled back with its clocks 30 s behind, and `accept-loss` succeeded. Every node restarted before the ledger's
time had passed the lost commit, and the group reported lost data again.

**Cause.** Another ledger's watermark keeps the lost time. It has no term, so no loss epoch supersedes it.

**Failed attempt.** A member whose log has a loss epoch required no time. That removed the false report, but the group then served after
a second loss that only a watermark showed: `TestWatermarkShowsALossWithinALossEpoch` failed.

**Fix.** The acceptance stores the latest time of its evidence in the marker, and no time up to that one counts afterwards. The term and the index of a bound still do.
A term in the watermark would have changed the ledger's state and every relay.

**Cost.** Until the group's time has passed the lost commit, a watermark shows no second loss. It could not tell one from the first before, either.
A witness that was silent at the acceptance, and knows a later time, can still cause the false report.

**Tests.** `TestAcceptanceSupersedesAWatermarkWithSlowClocks`, `TestIndexShowsALossBehindAnAcceptedTime`, and on real processes `TestAcceptancesSupersedeTheEvidenceOfClocksThatWereAhead`.
