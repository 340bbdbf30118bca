# A large statement never crossed a slow link

**Found by** a review of the fix for [slow transfers](../replication/slow-transfer.md).

**Symptom.** With 220 kbit/s between a gateway and its ledger, the first page of a statement failed after 5 s. It now takes 16 s.

**Cause.** A [long read](../api/size-limits.md) went on only while the ledger answered a probe, which waited behind the answer. The limits of 30 s
for a statement and of a minute for any read also included the transfer.

**Fix.** Neither a probe nor those limits end a statement's or a participant stream's read once its answer has begun to arrive. The
transport's keepalive and a change of leader still do.

**Failed attempt.** The probes shared the read's context, and reset its flag. The unit test passed, and the real processes did not.

**Cost.** A ledger that falls silent during a transfer is noticed by the keepalive, after 15 s or more instead of 6 s. Other queries keep their 5 s,
so on such a link a list needs a lower `limit`. At 50 kbit/s the same page still failed after 5 s.

**Tests.** `TestLongReadLastsWhileItsAnswerIsTransferred`.

## Later

At that rate the answer's header and the probes all waited behind other data. Bytes that arrive from the leader now count as an answered probe, for up to the minute of a read.
`TestStatementCrossesAVerySlowLink` checks that on a simulated link, and that a silent one still fails after 5 s.
