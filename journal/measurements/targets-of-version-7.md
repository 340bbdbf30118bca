# The targets of version 7

Each target since release 0.4.0 (93efd433), met or missed. Commands omit `cervane`. [performance.md](../../docs/performance.md) has the method, and the linked entries have every run.
The last change of the product is 02f7a50f. A figure from an earlier commit was not repeated on it. Hosts withheld up to half of a machine at times, so single runs are weak evidence.

## The main job

One machine has 32 cores. [Three alternating runs](../measurements/final-one-machine-runs.md) give each range, and one run each other figure. `--rate` implies `--set shard_count=2 --defer-audit`.

| Target | Result | Figure; release 0.4.0 | Command |
|---|---|---|---|
| p50 of 380 ms and p99 of 570 ms | Met | 370-375 and 565-567 ms; 789-794 and 1,044-1,046 | `bench tiered-peak` |
| That on 2 cores | **Missed** | 2.4-2.5; 2.2-2.5 | The same |
| 310,000 discharges/s for 5 minutes, p99 of 1.5 s | **Missed** | 222,300 at 1.51 s, and 233,500 at 5.9 s; 154,000. d0777225 had 222,400 at 1.27 s | `bench tiered --rate 300000`, `315000` |
| 210,000 postings/s: p99 of 750 ms; 35 us each | **Missed** | 1.16-1.17 s and 71-74 us; 1.24-1.25 s and 69-72 us | `bench tiered --rate 210000` |
| The value cleared falls by at most 0.5% | Met | By at most 0.05 points, or 0.2%, in six pairs | Those two cases |
| `sparse` sustained at a p99 of 1.5 s; 110 us | **Missed** | 1.04 s and 135 us, for only 40 s. 24 machines held it for 120 s | `bench sparse` |
| Three times PostgreSQL | **Missed** | 1.06 times by medians. The 1.8 of release 0.3.0 did not recur, and 0.4.0 is no faster | `bench settlement`; `bench/postgres` |
| No cycle over 1.5 s at a failover | Met for a ledger; **missed** for a shard and the finder | 1.39; 1.51; 1.77 s | `bench failover --rate 240000` |
| Twice the capacity: the excess is refused, p99 of 3 s | **Missed** | Refused, but 3.4 s in the worst second; 12 s | `bench posting-overload --rate 300000` |
| 0.2 cores when idle | **Missed**, and worse than before | 0.73-0.83; 0.66-0.72 | `bench idle` |
| `scarce`, `x10` and `bursts` do not regress | Met at d0777225 | Only `scarce` was repeated: 1.93 s; 2.00-2.05 | `bench scarce`, `x10`, `bursts` |
| 600,000 discharges/s on 24 machines | Met, but **not at a p99 of 1.5 s** | 604,900 at 6.0 s, and 461,400 at 1.46 s, for 5 minutes on selected machines | `bench tiered --rate 820000`, `620000`, with `--cluster` and a live audit |
| Against the baseline 10644c3 | | A p99 of 0.92-0.93 s on 2.5-3.6 cores, against 2.19-2.21 s on 8.6-9.7 | `bench peak` |

[where-the-time-goes.md](../measurements/where-the-time-goes.md#what-stands-in-the-way) and [main-job-on-one-machine.md](../measurements/main-job-on-one-machine.md) say what stands in the way. Framed connections between nodes,
one command for a cycle's legs, and history that is encoded once were not built. A pair of members with over about 1,000 debts a second [still falls behind](../decisions/pair-window.md).

## Members and open debts

| Target | Result | Figure | Command |
|---|---|---|---|
| 40,000 idle members in 3 GiB and 0.5 cores | Met | 2.1 GiB; 0.48 cores. [One run](../decisions/overload-recovery.md#results), as in the next three rows | `bench members` |
| 20,000 single posts/s on 8 gateway cores, p99 of 1 s | Met | 0.71 s on 6.3 cores | The same |
| No collapse at three times that | **Missed** in part | 24,700/s are accepted, and 20,900/s afterwards, but the p99 is still 3.2 s after 10-20 s | The same |
| Every stream resumes in 15 s | Met | 5.9 s, with no gap or duplicate. An earlier build took 16.3 s on a starved host | The same; `bench members-failover` |
| 100,000 members on three gateways | **Not shown** | The limit on open files required [eight gateways](../decisions/framed-protocol.md#results), on an early build | `bench members` |
| A replayed event costs 20 us | Met once cached | [6-16 us](../decisions/history-by-account.md#results); 2 ms for the first readers of a range | `bench history` |
| 15 bytes for a debt that is not due, and none in the finder | Met | 7.9 bytes; the finder loads none | `bench open-debts` |
| 125 million debts on a ledger, and 400 million in a cluster | **Extrapolated** | 100 million ran on one replica, with 163 bytes of disk each. A ledger's limit is 150 million | The same |
| Restart and finder's start in 10 s, at 100 million | Met | [3.2 and 0.7 s](../decisions/restart-time.md#results), in one run with a warm page cache | The same |
| A post costs no more with those debts | **Missed** | 20.8 us against 14.8, beside other load; the cause is unknown | The same |
| A close with 24 million open and none due in 5 s | Met, except on the day of their posting | 2 s; 6.2 s on that day | The same |
| 10 million due at once in 50 s; other cycles in 2 s | **Missed**; met | [54 s](../decisions/value-date-release.md); 0.5 s. One run, one replica | `bench value-date` |
| Memory, disk and a post's cost level off in a month | Met | The disk only if closed days move to the backup | `bench month` |
| A ledger that is down blocks no other's close | Met | Also ledger 1. None begins while two of ledger 1, ledger 2 and shard 1 are down | `TestLedgersCloseWhileLedger1IsDown` |

## Recovery and sites

| Target | Result | Figure | Command |
|---|---|---|---|
| A destroyed group serves in 60 s at 3 million debts, with nothing undone | Met | [2.2 s; 20.4 s](../decisions/log-archive.md) if one ledger has all. With a gateway's disk lost too, it needs `accept-loss` | `bench restart` |
| The archive costs under 15 ms and 8% of CPU time | Met | [No latency; 4-5%](../decisions/disk-bandwidth.md#result) | `bench tiered-peak --set archive_count=0` |
| Continuous backups to a directory or S3; `reapply` is deleted | Met | Tested against SeaweedFS. Backups of gigabytes were not timed | `.ci/run` |
| A cut link: no gap over 2 s, p99 under 2 s | Met | 0.8 s; 1.6 s, the worst of three runs | `scenario cut-link`, `cut-link-one-way`, `flap-link` |
| A moving partition never stops a connected majority | Met | The longest gap was 2.0 s, on a busy machine | `scenario move-partition` |
| Four of five replicas continue after a reboot | Met | With three replicas, a reboot beside a stopped one now [waits](../decisions/fence-without-exclusions.md), where 0.4.0 could continue | `go test ./internal/operator/cluster` |
| Three sites: p99 of 1.0 s | Met | 0.67 s | `scenario three-sites` |
| A site's loss: gap of 1.5 s | Met, except with the clients' gateway | 1.3 s; 1.7 s | `scenario lose-site`, `lose-client-site` |
| Leaders and clients leave a slow site | **Missed** | They leave, but a ledger first stops for 2.1 and 2.8 s on idle machines, against 2 s | `scenario slow-client-site` |
| Full redundancy 60 s after the wait, with no command | Met for small replicas | [3-10 s](../decisions/self-repair.md#measurements). Large ones were not timed | `scenario lose-machine` |
| Streams keep up at 1% packet loss without BBR | Met | A p99 of 1.1-1.3 s at 200 cycles/s. An earlier run at 5% had 15.6 s | [Network namespaces](../decisions/striped-connections.md) |

## Liquidity and real money

| Target | Result | Figure | Command |
|---|---|---|---|
| At most 0.01% unpaid with 1.1 times the net debits | Met | [Under 0.0005%](../decisions/moves.md#measurements) with 1.099 times, on one replica | A generated day of 40,000 members, and `day close --pay-due` |
| 2,000 trades/s at a p99 of 1 s | Met | [786-793 ms](../decisions/trades.md#measurements) in six runs | `bench trades` |
| No one-sided trade among 100,000 under chaos | Met | On 4 ledgers | `chaos --seed 11 --rate 100 --trades 1000 --duration 100s` |
| These features cost the key figure under 2% | **Not shown** | Runs of one commit differ by 10-20% | `bench tiered` |
| 10,000 vault operations reconcile under faults | Met | [10,479](../decisions/vault.md), on Anvil | `go test -C evm ./attestor -run UnderFaults -operation-count 10000 -seed 4127` |
| Events reach Kafka and webhooks after kills | Met on `kfake` | No registry had a broker | `go test ./internal/operator/relay` |

## Bugs, code and manual

| Target | Result | Figure | Command |
|---|---|---|---|
| At most 20 open bugs, from 76 known issues | Met | 19 bugs, and 13 proved impossibilities | `go test -v -run KnownIssue ./...` |
| No loss or wrong answer with fewer than three faults | **Missed** | Two: an import of a damaged but valid file without `--expect-total`, and a reboot with most clocks ahead | The same |
| Short tests in 60 s; CI in 20 minutes | Met | 33 s once compiled; 14.5 minutes in a fresh clone | `go test -short ./...`; `.ci/run` |
| Test files merged by subject | In part | 159 hold a single test, from 289 | |
| Less generated code | **Missed** | vtprotobuf has 127,000 lines, from 109,000: [24,500 were removed](../decisions/generated-encoders.md), and new messages added more | |
| README in 900 words; `docs/` in 32,000 | Met | 802 and 31,838 | `wc -w` |
| A newcomer adds a field and a command | Met after corrections | Four steps were missing from CONTRIBUTING.md | |

## The final check

Two testers who wrote none of the code worked on separate processes, on a machine whose load was 50 to 490. Neither found a loss of confirmed data or a wrong payment. Their rates were mostly a tenth to a third of the required peak.

| Check | Commit | Result |
|---|---|---|
| A record of clients' requests with every feature but the vault, under faults, against a model of its own. It detects 12 of 12 corruptions | 02f7a50f | Passed: 14 ledgers, racing closes, and an upgrade from 0.4.0 with equal digests |
| The black-box check, chaos, and 0.4.0's SDK and examples | 02f7a50f | Passed |
| 28 schedules of the five promises | c5ed232a, 65b8ab5f | Passed; four only in a second run, because stale processes held their ports. Five outdated checks were replaced, and the harness emulates `node replace` |
| 500 new simulation seeds | c5ed232a | No violation. 100 seeds alone miss one rare fault, and so fail the test's coverage check |
| 129 scripts of earlier bugs, and their controls | c5ed232a | 125 and 129 pass. Two failures are proved impossibilities, one is a documented late claim, and one is the [deliberate](../decisions/one-decider-for-each-fact.md) `REFUSED` for a reused ID |
| 24 site schedules, on 4 ledgers with three and five replicas | 820080b2; 23 runs on c5ed232a | All five promises hold wherever a majority is connected and no reboot is ambiguous |
| [Power loss](../measurements/where-the-time-goes.md#power-loss) of one machine, the archive and everything, under load | Before the second table there | Nothing confirmed was lost |
| Spin, the data and backups of all six formats, and the rolling upgrade | 02f7a50f | Passed in `.ci/run` |
| The demos from the release archive and from a git install | 39949feb | Passed: `scripts/check-install.sh` |
| The whole of `.ci/run` in a fresh clone, without outside files | c5e3ef1e | Passed |
| The demo on 2 cores | 02f7a50f | Passed in 43 s |
| 214 variants of input files | 820080b2 | None misread |
| Assumptions about libraries and services, by reading | c5ed232a | One mismatch, fixed: attestors could exceed Geth's fee cap |

**Found and fixed.** A gateway panicked on the flat events of an added ledger. A reboot during a repair fenced every group if an archive ran. A vault's restore could not finish after a lost transfer. A trade's post got two
different rejections. An outdated calendar made ledger 1 skip a day, and a ledger that had lost a closed day could decide it again. A controller undid an operator's `node replace`. `accept-loss` [failed after it had succeeded](../bugs/recovery/partial-acceptance.md).

**Unexplained.** One of eleven closes with `--pay-due`, during a value date and restarts of every node, left 75,455 funded debts unpaid. Cycles in flight, which a close leaves out, fit its figures, but that run did not record them.
`backup copy-days` once found no backup directly after `backup enable`. `cluster status --wait` once missed a live gateway on an overloaded machine.

**Scripts that no longer apply.**

| Scripts | Why | Tests in their place |
|---|---|---|
| Twelve of `reapply` and the loss report | Both are deleted | `TestDestroyedGroupsAreRebuiltUnderLoad`, `TestGrowthUnderLoadThenRestore`, `TestRestoredLedgerMovesNoMoneyUntilResumed`, `TestRestoreDatesNoCycleAfterACutOffThatALedgerLacks`, `TestLostRestrictionsForAllLedgersAreRestoredOnce` |
| `upgrade_node_replace`, `upgrade_shard_digest` | Only 0.4.0 runs beside this release | `TestRollingUpgradeNeedsThePreviousRelease`, `TestDigestsThatDifferBeforeVersion4AgreeAfterTheUpgrade` |
| `replace_with_stale_peer`, `rotate_interrupted_switch` | Nobody copies files to machines | `TestPredecessorFormsNoMajorityWithAStalePeer`, `TestMachinesFollowRotationsAndSettings` |
