# The bugs of release 0.5.0

The [known issues](../README.md#known-issues) describe what is open, and [the targets of version 7](measurements/targets-of-version-7.md) the speed of that release.

## Found by independent tests

| Subject | State | Entries |
|---|---|---|
| Backups and the log archive | Fixed | [backup](bugs/backup/README.md) |
| Accepted losses and restores | Fixed, except for the order of a few repeated writes, mostly with the shard lost too | [recovery](bugs/recovery/README.md) |
| Drains, repairs and upgrades | Fixed. An orderly reboot was tested only with a mock of `systemctl` | [machines](bugs/machines/README.md) |
| The close and the order of debts | Fixed | [close](bugs/close/README.md) |
| Moves and trades | Fixed | [moves](bugs/moves/README.md) |
| Guards, approvals and tokens | Fixed | [guards](bugs/guards/README.md), [tokens](bugs/tokens/README.md) |
| Backlogs and costly members | Fixed, with memory and disks. A large import and a paying close still delay netting | [admission](decisions/admission-by-capacity.md), [shares](decisions/fair-share-of-a-ledger.md) |
| The vault and imports | Fixed, except for damage that leaves no mark, and IDs that became dates | [vault](bugs/vault/README.md), [imports](bugs/imports/README.md) |
| Events, SDKs and the console | Fixed | [clients](bugs/clients/README.md), [console](bugs/console/README.md) |

## Cost

On a quiet machine, [no lighter case is slower](measurements/speed-of-version-8.md#the-lighter-cases) than in 0.5.0, but `trades` takes about a quarter more CPU time.
An import of 200,000 numeric IDs takes 2.8-3.3 s on three cores instead of 1.3 s, because [every ID is now looked up](decisions/id-spellings.md#the-time-of-the-look-ups).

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
| 10 | not reached | New row and test |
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
| 22 | not fixed | No new attempt; the only rule left refuses every client without a cluster ID |
| 23 | partly fixed | No jump or standstill; a lasting step is followed by a tenth |
| 24 | fixed | A paying cut-off waits for open legs |
| 25 | partly fixed | Untimed outcomes fail, and checkpoints are reread. An accepted loss of nothing still fails |
| 26 | fixed | The proposed command has `--due WHEN` |
| 27 | partly fixed | Two clusters no longer share a vault. A lost interval's misspelt deposit remains |
| 28 | stated limit | `id_retention`, 64-bit digests |
| 29 | stated limit | A posted debt can be paid |
| 30 | stated limit | Approvals are opt-in |
| 31 | stated limit | Keys on machines |
| 32 | stated limit | Data directories are not encrypted |
| 33 | stated limit | The vault is custodial |
| 34 | partly fixed | A confirmed revocation acts on every gateway; beyond a partition the token still reads and locks |
| 35 | not fixed | Analysed: hiding the balance leaves fundable cycles |
| 36 | partly fixed | Each debtor has a share of a full ledger. Value dates, shortages and quotas on each gateway remain |
| 37 | stated limit | Deletion of an export's newest days |
| 38 | not fixed | Analysed: it needs a retention with a gap in every reader |
| 39 | partly fixed | Growth is refused before most machines exhaust their memory; one alone still can. Tested with mock cgroup files |
| 40 | partly fixed | Full disks, repair, deletion and a scrub; the log archive's files are not scrubbed |
| 41 | partly fixed | An orderly shutdown is exempt; a crash is not |
| 42 | stated limit | Impossible; has a test |
| 43 | attempted | Admission by capacity fixes a likely cause. The black-box check on three saturated cores still misses the bound |
| 44 | not fixed | One attempt failed. Refusing writes while detached, or separate gateways, would fix it |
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
| 57 | not fixed | Designs examined, none built |
| 58 | not fixed | Designs examined, none built |
| 59 | partly fixed | No restart after an error, and ledger 2 confirms ledger 1's outage; rows with tests for the rest |
| 60 | not fixed | Analysed: its case needs 20 million cycles in sequence |
| 61 | partly fixed | Bursts are paced, and get further attempts; not for an agent of under 8 locks |
| 62 | not fixed | Designs examined, none built |
| 63 | attempted | Not reproduced (no netem); row without a test |
| 64 | fixed | The voting record keeps the bound of the last served run apart |
| 65 | fixed | The marker keeps the time that the acceptance has given up |
| 66 | fixed | The operator's directory keeps the accepted term; not from an older copy of it |
| 67 | not fixed | Designs examined; three rows with tests. The variable bound and `id_retention` as a minimum are only stated in the manual |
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
