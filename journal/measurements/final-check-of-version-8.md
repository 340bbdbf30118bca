# The checks on the finished code of version 8

The product's last change is in 53971e3c. Later commits change only documents and tests. All checks shared one machine of 32 cores at a load average of 15 to 120, so none judged latency.

| Check | Size | Result |
|---|---|---|
| The scripts of the [finds in 0.5.0](../round-results.md), with and without their triggers | 135 each | 134 and 135 right. The other needs 1,087 s, and passes only with a timeout of 1,500 s instead of 900 |
| Black-box check, seed 41107 | Its defaults | 24 of 24 promises |
| `cervane chaos`, seed 41108 | 65,696 cycles settled | Clean audit |
| Simulation, from seed 4,100,000 | 200 seeds, and 200 with the log archive | No failure |
| `.ci/run` in a fresh clone | With Spin, the stored data and backups of formats 1 to 7, and both rolling upgrades | Passed in 947 s |
| `scripts/check-install.sh` | The release archive and a git install run both demos | Passed |
| The demo on 2 cores | | Passed in 38 s |
| An independent record against the promises | 15 runs, 94 million checks | **8 passed, and 7 failed**; see below |

Four of the vault's scripts have the new step `--already-paid`, and those of upgrades start from 9c80b0ab. On the preceding commit, one script's setup once reached the limit of open debts before its trigger.

The programs of 0.5.0 were last tried on efb171ab: its command line, relay, cursor files, examples in three languages and `cervane-evm` worked with a fresh cluster, and with an upgraded one before and after `finish-upgrade`.

## The record

It covered closes, moves, trades, repeated and reused IDs, tokens and agents, under kills, pauses, cut links, full disks, rebuilds and outages of 82 to 107 s. The checker failed on each of ten corruptions of a passing record.
No run lost confirmed data outside a deliberate loss, split a cycle, or had a wrong balance or unequal digests.

| Failed runs | Violation | State |
|---|---|---|
| 2 | A gateway without ledgers read `IN_DOUBT` after a derived `REFUSED` | New, and [listed](../bugs/tokens/gateway-without-ledgers-withholds-cycles.md#still-open) |
| 1 | A logged refusal read `IN_DOUBT` without its shard and its marker | Known |
| 2 | During an upgrade, a revoked token worked for up to 0.25 s. One of these runs ended with mixed releases through a race in its harness, and had 0.5.0's wrong set-off total | Within the 2.5 s of 0.5.0; the total is known |
| 1 | After a deliberate loss, debts with a refused cancellation were held | As the manual says |
| 1 | `CURSOR_EXPIRED` for a stream that had stood for 33 s, with a retention of 25 s | Right |

A run on the preceding commit also showed [a found cycle that disappears](../bugs/outcomes/found-cycle-without-outcome.md#still-open).

The record asserts nothing about late escrows, of which no run had one, power loss, a lost shard, restores, growth, imports, the vault or speed. Some of those have only the scripts and tests above.
