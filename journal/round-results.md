# The bugs of release 0.5.0

The [known issues](../README.md#known-issues) describe what is open, and [the targets of version 7](measurements/targets-of-version-7.md) the speed of that release.

## Found in 0.5.0 by independent tests

The numbers are those of each test's report. "Fixed" means that its script, or for a find without one its test, now passes. The last column has what a neighbouring case still shows.

| Test | Fixed | Remainder | Entries |
|---|---|---|---|
| Clients | 1-14 | The script of 1 for Python needs 1,060 s for a right run, and its timeout is 900 s | [clients](bugs/clients/README.md) |
| Console | 1-19 | | [console](bugs/console/README.md) |
| Leads of the other tests | 1-15 | 1-3: the order of a few repeated writes, mostly with the shard lost too. 9: real moves approach a provider's offer | [recovery](bugs/recovery/README.md), [moves](bugs/moves/README.md) |
| Limits | 1-9 | 3: the first value date after an upgrade. A large import and a paying close still delay netting | [admission](decisions/admission-by-capacity.md), [shares](decisions/fair-share-of-a-ledger.md) |
| Separate machines | 1, 2 | Its leads on a paying close and on slow machines are partly fixed | [faults at the limit](measurements/faults-at-the-limit.md) |
| Operations | 1-11 | An orderly reboot was tested only with a mock of `systemctl` | [backup](bugs/backup/README.md), [machines](bugs/machines/README.md) |
| Payments | 1-19 | Records from before the upgrade keep their faults | [close](bugs/close/README.md), [guards](bugs/guards/README.md) |
| A record against the promises | 1-7 | | [moves](bugs/moves/README.md), [outcomes](bugs/outcomes/README.md) |
| Replication | 1-6 | | [replication](bugs/replication/README.md) |
| Reports | 80, 82, 85-87, 89-92, 94 | 85: a debit whose label no rule knows | [imports](bugs/imports/README.md), [tokens](bugs/tokens/README.md) |
| Services | 1-18 | 1: a vault of 0.5.0 pays no such token out. 15 was tested with a proxy, not on such a chain | [vault](bugs/vault/README.md) |
| The vault and imports | 1-15 | 5-8: IDs that became dates, and some rounded ones | [vault](bugs/vault/README.md), [imports](bugs/imports/README.md) |

Further tests of the fixes kept finding bugs, and about a third to a half of their finds were regressions of those fixes. The last eight found 37. Of those, 17 came from the latest fixes, 32 are fixed or undone, and 5 are listed.
A ninth then found [further layouts of statements](bugs/imports/labels-against-signs.md#still-open) that are misread, two of them regressions; they are listed too.
Two areas did not converge: the order of repeated writes while a lost leg waits, and the labels of a bank statement. [The last check](measurements/final-check-of-version-8.md) has what passed on the finished code.

The goal was no known loss, wrong answer or leak with fewer than three faults, and no stop with fewer than two. **It is not met.**

## Cost

Each bug's entry states its own. [The measurements](measurements/speed-of-version-8.md) compare the whole with 0.5.0; `trades` takes a quarter to two fifths more CPU time.
An import of 200,000 numeric IDs takes 3.0-3.4 s on three cores instead of 1.3 s, and one of decimal IDs 4.2-4.7 s instead of 1.7 s, because [every ID is now looked up](decisions/id-spellings.md#the-time-of-the-look-ups).
A member's revocation takes 0.40 s instead of 0.26 s. The [changelog](../CHANGELOG.md) marks each new step or refusal with **Upgrade**.

## Known before

The numbers are those of the list of known bugs at 9c80b0ab.

| K | State | In a few words |
|---|---|---|
| 1 | stated limit | A detached group still confirms. No default changed: none can supply a machine or a backup's location |
| 2 | partly fixed | A rebooted majority awaits its archive; the loss needs an archive that lacks the commit too |
| 3 | partly fixed | 65,535 term IDs; logs before version 6 and entries after the stored commit index remain |
| 4 | fixed | A shard's followers witness what their leader has heard |
| 5 | partly fixed | A rebooted gateway no longer vouches alone; a partition from every witness remains |
| 6 | fixed | Consecutive lost legs are completed |
| 7 | partly fixed | Only if the operator has the client's submission, for `complete-legs --submission` |
| 8 | stated limit | Impossible; has a test |
| 9 | partly fixed | No resume with split cycles, payouts can be recorded; what only the lost groups knew stays lost |
| 10 | attempted | [Built, tested and undone](bugs/backup/restore-loses-intact-groups.md): it split cycles |
| 11 | partly fixed | As K2, whose row it shares |
| 12 | fixed | The log archive's disk keeps a second copy |
| 13 | partly fixed | A boot waits two minutes for NTP before it adopts a gap of an hour; a wrong source is still adopted |
| 14 | partly fixed | Its three cases are refused, and a total no longer hides a cut name; damage without a mark is not |
| 15 | fixed | The ledger resolves leading zeros; other respellings have a row |
| 16 | fixed | The first close after a loss needs all three groups |
| 17 | partly fixed | A refusal is stored on another ledger; not without any reachable record |
| 18 | partly fixed | A reuse settles only beyond a partition; it can be `REFUSED` instead of `ID_CONFLICT` |
| 19 | fixed | The reuse waits for its shard; so does a true repetition, which has a row |
| 20 | stated limit | Impossible; has a test |
| 21 | partly fixed | A token's expiry, a revocation and a new key; not a lasting overload |
| 22 | attempted | Refusing cursors without a cluster ID was built; such a client could then not resume after any restore |
| 23 | partly fixed | No jump or standstill; a lasting step is followed by a tenth |
| 24 | fixed | A paying cut-off waits for open legs |
| 25 | partly fixed | Untimed outcomes fail, and checkpoints are reread. An accepted loss of nothing still fails |
| 26 | fixed | The proposed command has `--due WHEN` |
| 27 | partly fixed | Two clusters share no vault, but their votes in one block fence the first. A lost interval's misspelt deposit is often still credited |
| 28 | stated limit | `id_retention`, 64-bit digests |
| 29 | stated limit | A posted debt can be paid |
| 30 | stated limit | Approvals are opt-in |
| 31 | stated limit | Keys on machines |
| 32 | stated limit | Data directories are not encrypted |
| 33 | stated limit | The vault is custodial |
| 34 | partly fixed | A confirmed revocation acts on every gateway; beyond a partition the token still reads and locks |
| 35 | attempted | A hidden remainder was built; it left fundable cycles, and failed 20 tests of the finder. Intraday payments were not attempted |
| 36 | partly fixed | Each debtor has a share of a full ledger. Value dates, shortages and quotas on each gateway remain |
| 37 | stated limit | Deletion of an export's newest days |
| 38 | not reached | Only analysed: it needs a retention with a gap in every reader |
| 39 | partly fixed | Growth is refused before most machines exhaust their memory; one alone still can. Tested with mock cgroup files |
| 40 | partly fixed | Full disks, repair, deletion and a scrub; the reserve covers one replica, and not the log archive |
| 41 | partly fixed | An orderly shutdown is exempt; a crash is not |
| 42 | stated limit | Impossible; has a test |
| 43 | attempted | Admission by capacity fixes a likely cause. The black-box check on three saturated cores still misses the bound |
| 44 | attempted | One attempt failed. Refusing writes while detached, or separate gateways, would fix it |
| 45 | partly fixed | As K41 |
| 46 | partly fixed | No client sees such a cycle; it still has no outcome |
| 47 | partly fixed | Never `IN_DOUBT`; a recent settlement can be `UNAVAILABLE` |
| 48 | fixed | The refusal is read without its ledgers |
| 49 | stated limit | Impossible; has a test |
| 50 | partly fixed | The tested case; not without any marker |
| 51 | not reached | Row with a benchmark only |
| 52 | partly fixed | Several legs in flight; a pair above 8,000 debts in each round trip still falls behind |
| 53 | fixed | Only because the previous release is now 0.5.0; no code changed |
| 54 | partly fixed | A majority sets the pace, and overloaded leaders, drivers and finders move. A gateway and an archive do not |
| 55 | partly fixed | Its log is bounded by its disk, but it stays behind |
| 56 | fixed | Starved roles move within a second; `slow-client-site` passes |
| 57 | attempted | Two variants were built; they move the limit only to 3 s, and keep clients on a gateway that fails other calls |
| 58 | partly fixed | An attempt reserves its epoch; one on a gateway without a quorum cannot |
| 59 | partly fixed | No restart after an error, and ledger 2 confirms ledger 1's outage; rows with tests for the rest |
| 60 | not reached | Only analysed: its case needs 20 million cycles in sequence |
| 61 | partly fixed | Bursts are paced, and get further attempts; not for an agent of under 8 locks |
| 62 | attempted | Forwarding past a silent shard was built; it started an ID twice in 4 of 60 seeds |
| 63 | attempted | Not reproduced (no netem); row without a test |
| 64 | fixed | The voting record keeps the bound of the last served run apart |
| 65 | fixed | The marker keeps the time that the acceptance has given up |
| 66 | fixed | The operator's directory keeps the accepted term; not from an older copy of it |
| 67 | partly fixed | A gateway without ledgers reads cycles if it reaches every other one. A derived reason was built, and gave two reasons in 10 of 60 seeds. A cycle ID, lists, streams, the variable bound and `id_retention` as a minimum were not attempted |
| 68 | fixed | The watches renew their token, and the list has the missing rows |
| 69 | not reached | One row that points to docs/performance.md |
| 70 | fixed | With K24 |
| 71 | attempted | Not reproduced; shares K43's row |
| 72 | fixed | Its likely cause; never reproduced |
| 73 | fixed | Its cause by the code; never reproduced |
| 74 | not reached | A shared row, no test |
| 75 | partly fixed | The median second has no trend; snapshots and a full disk still cause slow ones. The wait of 1,427 s was not reached |
| 76 | not reached | The earlier fix is unconfirmed; shares a row with K77, no test |
| 77 | partly fixed | One more cause fixed (b663fa42); the stress run passed 80 minutes |
