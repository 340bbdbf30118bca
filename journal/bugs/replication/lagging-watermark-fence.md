# A lagging watermark fenced a ledger that had lost nothing

**Found** by an independent test of the witnesses on real processes.

**Symptom.** With `watcher_lag` on one ledger and a node that stayed down, every member of another ledger exited after a restart,
and stayed fenced until `cluster accept-loss`. It also took a paused witness, or one that started with a fast clock.

**Cause.** A lagging watermark was the source's time less the lag, so it passed through the restart gap. Only a comparison of two
ledgers' clocks told it from a lost commit. A slow call, a wrong clock or drift moved that comparison.

**Fix.** The source rounds a lagging range down to the time of an entry that it has applied, which is never inside a gap. A relay with
too many reveals ends 1 ms after an entry, so a witness reports its watermark less 1 ms. Neither rule reads a clock.
A margin for the call's duration would not cover wrong clocks, and would discard the evidence of a quick rollback.

**Cost.** An injected lag grows by the distance to the previous entry, which includes an outage of the source. A replica that has started
from a snapshot gives a lagging watcher no progress until its first entry is as old as the lag. A ledger's replica keeps 8,192 times.
A watermark exactly 1 ms after the last surviving entry is no evidence.

**Open until only 0.4.0 could run beside the next release.** A replica of a release before state-machine version 5 does not round. In a ledger that restarts during a rolling upgrade, only the
comparison of clocks covers its watermarks under `watcher_lag`. A watermark does not show who gave it, and the destination's leader may be of the
earlier release too. Ignoring all watermarks until version 5 would hide a real rollback to avoid a fence under an injected fault, so that was rejected.
Such peers are now refused, so the expected failure went. The comparison of clocks was about to go with it, but stays: a truncated relay can
end at a timeout that the source has fired inside the gap.

**Tests.** `TestLaggingWatermarkIsTheTimeOfAnEntry`, `TestWatermarkOfATruncatedRelayIsNoEvidence`, `TestEntryTimesAreBoundedAndCoverEveryLag`.
