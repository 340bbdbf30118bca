# Posts were accepted until the memory ended

**Found by** a review of the limits, and then by runs under a memory cap.

**Symptom.** With 3 GiB for a cluster of two ledgers, a replica exceeded the cap at 2.3 million open debts.

**Cause.** Only fixed counts refused a post. Three things also made a node need far more than its state:

- A follower that installed a snapshot held the old state, the whole snapshot and the new state: 821 instead of 385 MiB.
- A burst of cancellations left up to 384 MiB of garbage in each replica.
- Forward-dated debts take their memory only at their value date.

**Fix.** Nodes [report a shortage](../../decisions/resource-shortage.md), during which the ledgers add no record. A ledger discards its state before it reads a snapshot,
one field at a time, and the collector's limit follows the available memory.

**Cost.** About a quarter of a machine's memory stays in reserve. Each node reads a few files of the kernel every 2 s, and every 0.2 s near its reserve, where it also collects more often.
Each gateway has one stream to each node, which is silent while nothing changes.

**Tests.** `TestNodeThatIsShortOfMemoryStopsOnlyGrowth`, `TestRestoreHoldsOnlyTheNewStateInMemory`, `shortage_test.go` in `internal/settlement/ledger` and `internal/server/shortage`, and the tests of `internal/base/heap`.
