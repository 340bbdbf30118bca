# An acceptance in a group of mixed builds started no loss epoch

**Found by** an independent test of the [loss epochs](loss-guessed-from-terms.md), which had introduced it.

**Symptom.** A group had a loss epoch, one current member and two of format 4. `cluster accept-loss` ran while only the two reported a
second loss, and succeeded. The loss report of an earlier backup did not name the group.

**Cause.** A member of format 4 takes the next term if the known one exceeds the seconds since 1970. The two were a quorum, so the third
then found a sufficient log, and never accepted anything.

**Fix.** The command waits until every fenced member reports the loss, and calls all concurrently. A member that starts an epoch says so
in a response header. Without that header, the command succeeds only if the term is one of format 4 that dates the acceptance after the command's start.

An unfenced survivor never reports the loss, and a command of format 4 does not wait. A member with a peer of format 4 therefore also
starts an epoch without a report, if it gets an acceptance while it is fenced or has no leader. Its own checks of the log stay.

**Rejected.** The members' terms before and after the command prove nothing. Empty members have term 0, and take the lost epoch from a witness.

**Cost.** One more election in such a group. The command waits 10 s for a fenced member that never reports the loss. It can fail although the loss is recorded: if every
confirmation is lost, or if all members are of format 4 and the operator's clock is ahead of theirs.

**Tests.** `TestAcceptanceWaitsForTheMemberThatStartsALossEpoch`, `TestAcceptanceByFormat4FailsUnlessTheTermRecordsIt`,
`TestAcceptanceOnFormat4MembersAloneStartsALossEpoch`.

## What was left

Members of format 4 still continue alone if every current member is unfenced and has a leader again when its call arrives.
Their term is then that of an election, so no rule can recognise it. The current command fails in that case. The expected failure is
`TestKnownIssueLossThatFormat4AcceptedWithinALossEpochIsRecognised`.

This ended with the loss report, which was the only reader of that estimate, and with the support of peers before release 0.4.0.
