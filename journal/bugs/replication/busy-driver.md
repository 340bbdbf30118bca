# A shard's leader stayed on a machine that was too slow for its driver

**Found** in a [run on 24 machines](../../measurements/speed-of-version-8.md#24-machines).

**Symptom.** A shard's leader lost half of its time to its host. Its driver was 77-94% busy, the p99 stayed above 2 s, and the leadership moved only after 72 s.

**Cause.** A candidacy described only the apply loop.

**Fix.** It now has the driver's busy share. Healthy drivers have been at most 54% busy, and slow ones at least 73%, so 70% counts as saturated. The shard's replicas then hash for 100 ms of each second,
as the finders do. The leader hands over after two rounds in which the mean of its last three probes is 1.5 times another's. Under a load that saturates every machine, nothing moves.
The same probe keeps the role from returning to a preferred machine on which the driver would be saturated again.

**Failed attempts.**

| Attempt | Result |
|---|---|
| The driver's backlog in the existing rule, which compares the apply loops' busy shares | Not built after a measurement. On equal cores, a shard's leader had 3-8% and its followers 10-17%, so a leader at half speed would have looked faster |
| Single probes, and the finders' factor of 1.25 | They varied by a factor of 2 on shared cores, and caused two needless transfers in 30 s |

**Tests.** `TestLeadershipLeavesASaturatedDriverUntilItsMachineRecovers` and `TestDriverThatSaturatesEveryMachineMovesNoLeader`.
Three cores cannot saturate a driver, so a patched build counted 2% as saturated. In one run each, a leader that was paused for half of the time moved after 11 s, and one without a fault never moved for its load.
The effect on separate machines has not been measured.

**Cost.** A tenth of a core on each replica of a shard whose driver is over 70% busy, or over 35% outside its preferred machine.
