# A restore loses the writes of intact groups

**Found by** a review of the [continuous backup](../../decisions/continuous-backup.md). It is still open.

**Symptom.** While one group is detached from its log archive, the others are still copied. A restore discards all those copies, and takes every group back to the time of that detachment.

**Cause.** It uses only consistent states, because copies of different times have split cycles.

| Option | Verdict |
|---|---|
| Repeat the later commands on the consistent state | That was `reapply`, which had nine known losses or wrong answers |
| Keep the later copies behind a flag | The default would still lose confirmed writes that the backup has |
| Record a loss only for the groups with an earlier copy | The others' copies must then be proved consistent, which takes a barrier with several archives |
| Give each group its latest copy, and start it in a new loss epoch | Built in d8c8617d, with b54b8695 for lost settings, and undone |

## The attempt

The restore stored a new loss epoch in each replica, so that the [completion of lost legs](../../decisions/completion-of-lost-legs.md) applied unchanged. It kept the intact groups' writes, and its expected failure passed.
With a ledger and the shard 13 s behind, two rounds of `complete-legs` completed 293 legs in 2 s.

But the default restore then had every open bug of an accepted loss. Two independent tests ran 22 such restores under load, and some scripts:

- One restore, with two ledgers and the shard behind, left 7 legs `DEBT_LOST` and **4 cycles split**. Three of nine repetitions ended so: one by the known [repeated hold](../recovery/repetition-overtakes-a-waiting-write.md#still-open), one probably by a wrong guess of a debt, and one for an unknown reason.
  `accept-loss` of the same groups probably has the same result, which was not run.
- A cycle with legs only on the earlier ledgers was undone, but the shard's later copy answered `SETTLED`, also to a repeated submission or move: 11 of 194 cycles after a detachment of 8 s. No group has its secret.
- The completion [copied an old escrow cap](../recovery/control-from-an-earlier-copy.md) to an intact ledger.
- Each audit of the period failed, and a paying close waited up to 181 s.

**Why it was undone.** The old restore loses more, but it states its time, splits no cycle and gives no wrong answer afterwards. Atomicity comes first. A second attempt needs a shard that can void an undone cycle's outcome,
and a completion that splits nothing when a ledger and the shard lose the same interval.

**Cost.** None remains.

**Test.** `TestKnownIssueRestoreKeepsTheWritesOfAnIntactLedger`.
