# A found cycle had no outcome while its shard was down

**Found by** the black-box check, and shown by an independent test.

**Symptom.** A shard listed a found cycle and failed before any ledger had its reservation. `GetCycle` was `UNAVAILABLE` past the
cycle's bound, although every ledger ran.

**Cause.** A gateway refuses such a cycle for its client. Nobody did so for the finder, which forgot what it had submitted.

**Fix.** The finder keeps each batch until the shard says that its cycles have outcomes, and gives each cycle a deadline:
`first_timeout` + 10 s ahead of the latest clock of its ledgers, which it reads every second. The deadline ends the lease, and a
prompt admission has its usual lease. After the deadline, the finder derives the outcome as a gateway does. If no ledger has a
trace, it marks each one whose clock has passed the deadline. Ledgers accept that from version 5 on.

| Case | Why the marker is true |
|---|---|
| A reservation arrives after it. | Its lease has ended, so the ledger refuses it and looks the marker up. Earlier, a ledger searches only memory for a finder's ID. |
| The request reaches the shard after the deadline. | The shard refuses it with the marker's reason. |
| The cycle settled, and its history has expired. | The finder marks nothing unless `complete_from_ms` covers the cycle. |
| The shard refused it at admission. | The finder drops the cycles that the reply refuses. |

**What no reader can fix.** Let the shard and the finder stop before any ledger has a message about the cycle. In E1 the finder had
submitted ID X, and in E2 it had stopped just before. Every running process has the same state in both. `REFUSED` would invent a
cycle in E2, so E1 gets no outcome either. Such a cycle holds nothing. Only a commit on a ledger before every submission would tell
the two apart. That is not built: it adds a commit delay to each found cycle, and fails in turn while that ledger is down.

**No client waits for it.** Lists and look-ups omit a found cycle in flight if each of its ledgers answers without a trace of it (`TestFoundCycleIsShownOnlyOnceItsLedgersCanEndIt`).
They read those ledgers anyway. With a silent ledger the cycle is shown, because it may hold an escrow there.

**Cost.** Each finder queries every ledger once a second, and an active one each shard twice. It holds about 1.5 s of submissions.
It sends nothing to a shard that has been silent for 5 s, until that answers a query.

**Tests.** `found_test.go` and `TestKnownIssueFoundCycleHasAnOutcomeWithoutItsShardAndFinder` in `internal/settlement/outcome`.
The simulation runs the same tracker, and looks up each found cycle without an outcome.

## Still open

Hiding such a cycle has a cost that 0.5.0 did not have, which the last check of a record found. One that was shown because a ledger was silent disappears when that ledger answers without a trace of it,
for as long as the shard is cut off from that ledger. It returns with its outcome. No fix was attempted (`TestKnownIssueShownFoundCycleStaysVisible`).
