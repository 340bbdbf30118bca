# The manual contradicted itself

**Found by** an independent list of the project's promises. An independent test of the clients found that some contradictions remained.

**Cause.** A fact stood on several pages, and a change rewrote only one of them.

**Fix.** Each pair was compared with the code or with a running cluster.

| Subject | The pages said | What holds |
|---|---|---|
| The outcome bound | "That same bound"; 15 s more; 105 s and 285 s | The bound counts from admission. A gateway adds 15 s, and watcher lag raises the sum to 915 s. |
| Exceptions to it | There is one; a found cycle waits for its shard | Its finder refuses it. With both down it waits, which is a [known issue](../outcomes/found-cycle-without-outcome.md) that the audit does not excuse. |
| A refusal's reason | The shard's prevails; `COORDINATOR_UNAVAILABLE` prevails | The latter is the rule among markers. Two reasons remain a [known issue](../outcomes/one-id-two-verdicts.md). |
| A retry after `cluster reapply` | It is a duplicate; some conflict or have new IDs | It is [a duplicate](../recovery/reapply-retries.md), unless release 0.2.0 logged the write without its ID. |
| A day's statement | It never changes; members need new ones | Only a restore of an earlier backup changes it. |
| Two of three replicas | They suffice; they cannot survive a restart | A restart stops the group for its duration. A reboot needs the third to be excluded first. |
| Open obligations | 5 million; 25 million | 25 million. |
| Auditors | Every read; operators only | Every `Get`, `List`, `Watch`, `Stream` and `Explain` method, and `cervane audit`. |
| Controls | They need no account; they need one | They need a member. Only `participant agent` needs an account. |
| `reservation_timeout` | A leg's wait; a cycle's | A leg's. |
| `CheckObligations` | The results of a post; of a new attempt | Those of a new attempt of each debt by itself. |
| A finder | It needs shard 1; any shard | Any shard. |
| A gateway | It has no state; it saves quotas | It saves quotas. |
| A claim after its timeout | Never; by a relay | By a relay, with the guard. |
| Payments after a restore | After `ledger resume`; after `cluster reapply` too | After either. |

**Cost.** None.

**Tests.** No test compares prose. The journal entries that are linked above name the tests of the behaviour.
