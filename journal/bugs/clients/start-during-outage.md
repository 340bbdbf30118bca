# A start from the tip skipped what followed an outage

**Found by** independent tests of the relay and of `cycle watch`.

**Symptom.** A follower that started while a group was down missed what that group did before the follower's next read: a deposit, or 20 of 21 cycles.

**Cause.** The tip became a position only when the group answered.

**Fix.** A request says how long ago its client began (`start_age_ms`), and the cursor file keeps that time. The gateway searches the group's records backwards for the start.
An age needs no agreement of clocks. `FollowLedger` and `FollowParticipant` still start at their first batch: agents read their legs after it, and thousands of them should not search at once.

**Failed attempt.** Comparing the records' times with the gateway's clock skipped events, because a test's ledger ran 2 s behind it.

**Cost.** A late start takes one entry's interval and a logarithmic number of reads, and may deliver events from shortly before it.

**Test.** `TestFollowersFromTheTipStartAtTheirStartTime` and `TestFromNowCountsFromTheFirstStart`.
