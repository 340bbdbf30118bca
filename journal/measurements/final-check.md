# The checks on the finished code

## Problem

Each part had been checked when it was written, on code that then changed. The checks were therefore repeated after the
last change to the product, commit 8c586a3. That change was then reverted for speed, so the released product is exactly
that of 8a0f1e0, whose results follow the table. Later commits change only documents and tests.

## Results at 8c586a3

| Check | Where | Size | Result |
|---|---|---|---|
| Black-box check, seed 73, with power loss of a ledger leader, the coordinator leader, a whole ledger and every machine, and a partitioned ledger | 49 machines | 9,000 cycles/s offered for 60 s; 978,997 settled; 2,481,944 acknowledged writes | 24 of 24 promises |
| Black-box check, seeds 82 to 84, with its own faults | One machine of 8 cores each | 1,500 cycles/s for 60 s | 24 of 24 in each |
| Ten times the peak, with power loss of a whole ledger and then of every machine | 49 machines | 6,486,000 obligations, 1,592,368 cycles settled | Clean audit |
| Simulation, seeds 2,000,000 to 2,010,199 | | 10,200 seeds | No failure |
| `cervane chaos`, 9 seeds | One machine of 8 cores each | 2,000 cycles/s for 40 s | Clean audits |

The commit before it, 8a0f1e0, differs in three constants of the finder. It passed the black-box check on 49 machines
(seed 72, 1,164,914 cycles settled), on one machine of 32 cores at 10,000 cycles/s offered (seed 71), and with seeds 3
and 8, which had failed before. It also passed 10,200 other simulation seeds (from 1,000,000) and 24 chaos seeds at
2,000 cycles/s.

## What it took to find a fault

Only one fault of the product appeared in any of the black-box runs, the reused ID in
[independent-check.md](independent-check.md). The simulation, the model and well over a hundred chaos runs had missed it,
because none of them suspends a participant under load. The author of the ledger had seen the case and judged it
harmless. A check written from the documents alone does not share such judgements.

## Noticed

- After every machine loses power at ten times the peak, postings resume within seconds, but settlement waits about 10 s
  longer while the finders reload their graph.
- The black-box check needs about four minutes on one core to verify a million cycles, which limits its runs to about
  a minute at the highest rate.

## A wrong test

`TestIsolatedLeaderCatchesUpFromASnapshotAndLeadsAgain` failed once, on a loaded machine. It killed leaders until the
member that had been isolated led again, which assumes that elections are random. After a crash, members campaign in a
fixed order, so the first two take turns and the last never wins. That member had won the first election under load.
The system was right. The test now cuts off the rival until its log is too short to win, and compares the state with
each of the three members as the leader, instead of one.

A review of that change by someone else found that it compared the isolated member only after further faults, which could
replace the state under test. It now comes first as well as last.

The same review found a relaxation that [independent-check.md](independent-check.md) does not mention. With the new outage
detector, 30 s of silence on a shard's stream excuses a finder's outcome that is streamed late. The check now counts those
cases. It cannot have applied on separate machines, where no outage lasted more than 10 s.
