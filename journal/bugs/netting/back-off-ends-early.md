# A back-off ended early

**Found by** independent tests of the ledger's rules and of a recorded history.

**Symptom.** A member ended its own back-off with any `ConfigureParticipant`. A finder's restart cut 20 s to 5 s.

**Cause.** The record of a ledger on which only probes were missed looked like an operator's resumption. And a loading finder
took the most severe ledger's count, while a running one adds up all of them.

**Fix.** Only a resumption's own record clears the misses. A loading finder adds up the ledgers' counts (`swap.SumMisses`).

A count and the last time did not tell which earlier misses fell in one episode: ledgers {1}, {2}, {1, 2} left the same records
as {1, 2}, {1, 2}. From version 5 on, a ledger also stores the times of the four misses before the last, and a loading finder
repeats all of them in order.

**Cost.** `LockRecord` has `earlier_miss_ages_ms`, in bytes of an account that were padding. History is unchanged.

**More than five misses.** A miss without a stored time counted only for its own ledger, which shortened a back-off after a restart.
The active finder now stores its count over all ledgers in a [checkpoint](../outcomes/rejected-cycle.md)
(`TestRestartKeepsABackOffFromMissesOfManyHours`). Its successor adds the last miss that has followed it
(`TestMissesBeforeAndAfterACheckpointCountOnce`).

No loading rule can be exact with the last k times. In E1 a participant misses on ledger 1, then on ledger 2, and then k times on
ledger 1 at intervals of an hour. E2 lacks the first miss. Each hour forgives one miss, so the count over all ledgers stays 2 in E1
and 1 in E2, which means 20 s and 5 s. In both, each ledger has the count 1 and the same k times. A larger k only moves the limit.

**Tests.** `TestConfigurationAfterAMissedProbeEndsNoBackOff`, `TestRestartKeepsABackOffFromSeveralLedgers`.
