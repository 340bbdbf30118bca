# A snapshot never crossed a slow link

**Found by** an independent test of backups and recovery on limited links.

**Symptom.** A wiped replica with 1.2 Mbit/s never caught up. Each transfer ended after 20 s with a keepalive error, and began again.

**Cause.** The receiver sends only a window update for each 2 MiB. After 10 s without one the sender pings, and the ping waited behind the
socket's data for longer than its 5 s.

**Fix.** The transport applies that timeout itself, and not while the peer's kernel acknowledges at least 64 KiB in each interval. That covers
every transfer between nodes, in both directions. A peer that has vanished or is paused is dropped after the same 15 s as before.

**Failed attempt.** `TCP_NOTSENT_LOWAT` limited the unsent data to 32 KiB. Nine transfers in 300 s still failed in the same way.

**Cost.** A connection that was busy when its peer was paused can last one more interval.

**Tests.** `TestSilentConnectionEndsUnlessATransferAdvances`, and over gRPC `TestTransferOutlastsAPingThatWaitsBehindIt`.

## Later

A transfer also ended if a chunk of 1 MiB took over 30 s, so it needed about 0.5 Mbit/s. The keepalive already ends a dead link, so that timeout only
concerns a receiver that hangs, which a new transfer does not cure. It is now 5 minutes. `TestSnapshotCrossesAVerySlowLink` runs the sender at 50 kbit/s on a simulated clock.
