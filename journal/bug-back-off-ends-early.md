# A back-off ended early

**Found by** independent tests of the ledger's rules and of a recorded history.

**Symptom.** A member ended its own back-off with any `ConfigureParticipant`. A finder's restart cut 20 s to 5 s.

**Cause.** The record of a ledger on which only probes were missed looked like an operator's resumption. And a loading finder
took the most severe ledger's count, while a running one adds up all of them.

**Fix.** Only a resumption's own record clears the misses. A loading finder adds up the ledgers' counts (`swap.SumMisses`).

**Cost.** None in speed or format.

**Left.** A ledger stores a count and the last time, so the records do not tell which earlier misses fell in one episode.
Misses on ledgers {1}, {2}, {1, 2} leave the same records as {1, 2}, {1, 2}. After a restart, such mixed histories can get a
shorter or a longer back-off (`TestKnownIssueRestartKeepsABackOffFromPartlySharedEpisodes`). The longer one is new:
{1, 2}, {1} gives 80 s instead of 20 s. An exact sum needs the time of every miss in the ledger's state.

**Tests.** `TestConfigurationAfterAMissedProbeEndsNoBackOff`, `TestRestartKeepsABackOffFromSeveralLedgers`.
