# A second acceptance during a rolling upgrade started no loss epoch

**Found by** an independent test of [loss epochs](bug-loss-guessed-from-terms.md), whose introduction had caused it.

**Symptom.** A group with an epoch had two members of format 4 and a new one. `cluster accept-loss` ran while only the old ones reported a
second loss. The loss report of a later restore did not name the group.

**Cause.** Within an epoch, an old member's acceptance raises the term by one. The two were a quorum, so the new member never saw a loss.

**Fix.** A member with an old peer that gets an acceptance while it is fenced or has no leader raises its term to a new epoch, also if it
reports no loss. Its own checks of the log stay. Waiting in the command until every member reports the loss was rejected: an unfenced
survivor never does, and the old command does not wait.

**Cost.** One more election.

**Limit.** The command calls the members in turn. An unfenced survivor that has a leader again before its call arrives starts no epoch.

**Test.** `TestAcceptanceOnFormat4MembersAloneStartsALossEpoch`.
