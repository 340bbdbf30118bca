# Gateways keep a settlement bound

**Problem.** Without its shard and one ledger, a [settled cycle read `IN_DOUBT`](../bugs/outcomes/in-doubt-after-settled.md). A recorded run of 100 s under
outages had 116 such answers. The reachable ledger holds one claim, whether or not the other has claimed.

| Option | Result |
|---|---|
| One claim proves `SETTLED` | True in the end under the refund guard, but `SETTLED` promises that every claim is on disk. |
| A record on the ledgers before each report | Exact, but adds a commit to every cycle. |
| A record of each ID after the report | A third write for every cycle, and the cycles just before the failure still lack it. |
| The bound in `RetainCommand` | Free, but trails by half the first timeout, rests on a margin for clocks, and does not exclude `PARTIAL`. |
| A bound that each gateway reads and keeps in memory (chosen) | No write, no new state-machine version, and about 1 s behind. |

**The proof needs no clock.** The gateway reads a ledger's time T, and then, linearizably, the earliest first timeout F of a shard's unfinished cycles. A claim before T
follows its cycle's admission, so the shard had that cycle. If its first timeout precedes F, it was finished, and a finished cycle with a claim is `SETTLED` or `PARTIAL`.
A shard that has ever logged `PARTIAL` gives no bound, and no bound covers a claim from before an accepted loss. The ledgers do not know a found cycle's shard, so every shard must cover it.

**What no bound covers is `UNAVAILABLE`,** not `IN_DOUBT`: the last second before a failure, a gateway that has started since, and the cycles that are younger than an unfinished one.

**Cost.** Each gateway sends each shard one more query a second, which scans its cycles in flight outside the state lock.
