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

## Still open

A transfer ends if a chunk of 1 MiB makes no progress for 30 s, so it needs about 0.5 Mbit/s. `TestKnownIssueSnapshotCrossesAVerySlowLink`
runs the sender on a simulated clock and stream: it succeeds at 1 Mbit/s, and times out at 200 kbit/s. Not tried: counting the
acknowledged bytes of the connection as progress.
