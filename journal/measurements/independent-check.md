# The independent check

## Problem

The audit, the simulation and the scenarios were written beside the code that they judge, so they can share its
misreadings. `test/blackbox` was written from the requirements, the docs, the public protos and `go doc ./client` alone.
It asks what a client can ask: does everything that I was told agree with everything else that I was told?

## Design

| Question | Options | Choice |
|---|---|---|
| What is the truth? | Final balances only; the ledgers' event streams | The streams, recorded live and replayed with the check's own arithmetic. After a last SIGKILL of everything they are read again, and each batch's hash must be equal. That extends every other check over the crash at no further cost. |
| Linearizability | A general search such as porcupine; the ledgers' cursors | Cursors already order the writes, so a read needs only a window: from the highest cursor shown before it began, to the lowest cursor of a write sent after it ended. The search was not built. The same upper limit shows that SETTLED never precedes a claim. |
| Did a refused call change nothing? | Read back after each; account for every event | Every event must match a permitted request. One rule covers forbidden, malformed and conflicting calls. |
| Submitted cycles beside a running finder | Submit after the postings are acknowledged; submit 30 ms after sending them | The second, because the finder sees a posting at the same time as its acknowledgement. In seed 1, 20,146 submissions settled and 3,197 were stale. The first was not tried. |
| Testing the checks | Histories written by hand; corruptions of a real record | A stored record of 163 KB, with 48 corruptions. A test fails if a promise has none. |

## Runs

One shared machine of 32 cores, mostly at a load average of about 100, so the times say little about speed. Seeds 1, 5,
10 and 11 use the standard profile. The others have a `first_timeout` of 4 to 8 s, which gives more faults and more refunds.

| Seed | Differences | Offered cycles/s, duration | Faults | Cycles | Settled | Violations |
|---|---|---|---|---|---|---|
| 1 | | 800, 110 s | 45 | 206,050 | 123,773 | none |
| 2 | 6 ledgers, 2 shards, 2 gateways | 500, 80 s | 121 | 89,649 | 48,514 | 9 set-off claims (1) |
| 3 | 5 ledgers, outages of 55 s | 150, 130 s | 158 | 66,117 | 42,998 | 44 false ones (2) |
| 4 | | 6,000, 45 s | 45 | 450,230 | 312,358 | 99 set-off claims (1) |
| 5 | | 600, 100 s | 40 | 111,293 | 68,853 | none |
| 6 | 3 ledgers, 2 shards, snapshots each MiB | 300, 150 s | 310 | 220,180 | 110,389 | none |
| 7 | 4 ledgers, no refund guard | 300, 50 s | 105 | 114,810 | 9,796 | none |
| 8 | With suspensions and pauses, like 9 and 10 | 10,000, 30 s | 27 | 506,275 | 367,331 | 1 reused ID (3) |
| 9 | 3 ledgers, `reservation = ordered` | 300, 40 s | 75 | 94,482 | 15,635 | none |
| 10 | | 600, 90 s | 38 | 95,044 | 66,633 | 5 reused IDs (3) |
| 11 | No faults; 11,400 settled/s at its best | 12,000, 12 s | 0 | 154,989 | 140,794 | none |
| 10 | After the fix of (3) | 600, 90 s | 40 | 97,978 | 68,078 | none |

No run lost or created money, split a cycle, changed an outcome, lost an acknowledged write or showed one participant's
data to another.

## Findings

1. **A set-off leg was claimed after its own timeout**, which the protocol page called strict. The leg is claimed with
   the leg that funds it, whose timeout is later. The page was incomplete, and now says so. My first correction gave
   the leg its funding leg's timeout for refunds as well; that was a wrong guess, and produced 147 false violations,
   because the leg is refunded at its own. Since the corrected rule allows later claims, the check gained the rule that
   makes them safe: each swap's first claim precedes its first timeout. The records of seeds 1, 2 and 4 pass both.
2. **The check missed an outage.** It looked for a gap in a ledger's own time, but a partitioned ledger keeps committing.
   The escrows were flagged OVERDUE and released 0.3 s after the partition ended, as documented. Outages are now
   silences on the client's clock, and must last the documented 54 s (`stagger` + 24 s) instead of 10 s. The same record
   then passes, with 188 OVERDUE escrows and 40 late outcomes under the exception. A gateway that is down for as long
   looks the same from outside, and would excuse a late release too.
3. **A posting that was rejected with SUSPENDED did not use up its ID.** The identical request was applied 3 s later,
   although the error was not retryable, and so was the same ID with another amount. It took suspensions that begin and
   end under load to show this; the first seven runs had none. The ledger now keeps that
   rejection under the ID (d8246d0). Seed 10 passes the unchanged check on that commit, with 195 such rejections.
4. After 36 s without coordinators, cycles that had missed their first timeout kept their cash in escrow on a healthy
   cluster until each leg's own timeout. The slowest reply took 243 s, against a bound of 285 s. The guarantees page now
   says so.
5. In seed 7 the finder had 77,170 cycles refused with `WATCHER_LAG` in 50 s, for 15,000 offered. That breaks no
   promise, but it retries quickly against a condition that lasts.
