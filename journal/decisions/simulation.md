# Deterministic simulation

## The problem

The failures that matter need several rare things at once: a secret that arrives within milliseconds of a timeout, or a
wiped follower while the other lags and the leader dies. A real cluster tries a few such schedules a minute, and cannot
repeat one. [Its README](../../internal/lab/sim/README.md) describes the result; this entry has the choices and the evidence.

## Choices

| Question | Choice | Instead of |
|---|---|---|
| Determinism | Cores without I/O, driven by one event heap | The real processes under `testing/synctest`, which fakes time but not the order of goroutines |
| Raft's election jitter | The replica core times elections itself | `cryptotest.SetGlobalRandom`, which is global, so seeds could not run in parallel |
| Disk | The production storage on an in-memory file system | A fake log. Persisting the log is 9% of a run, and flipped bits meet the real checksums |
| Oracle | A reference replica for each group, fed each entry at its first application | Comparing members at the end, which misses a commit that all of them lose |
| Fault times | Random, plus two triggers: at a REVEAL, and the lost acknowledged copy | Random only, which would rarely hit windows of tens of milliseconds |
| Fault kinds | A random subset for each seed | All kinds in every seed, which dilutes each |

The alternatives were not built. The price of the first choice is that the goroutine wiring in `internal/node`, gRPC and
`replica.Client` are not simulated. The data race, the election storm and the silent subscription in
[replication.md](replication.md) were all in that part, and were found on real sockets.

## The long run

Seeds 10,001 to 20,000 at commit 407439d: **no failure**. They took 57 CPU minutes, and 13 minutes on 8 cores of a busy
machine. Seeds 1 to 5,000 had passed on an earlier version.

| In those 10,000 runs | Count |
|---|---|
| Simulated time | 71 hours |
| Cycles settled / refused / refunded | 563,602 / 570,926 / 15,505 |
| Elections | 124,356 |
| Kills / power losses / pauses / partitions | 26,483 / 26,726 / 15,462 / 15,225 |
| Wipes / rollbacks / flipped bits | 10,380 / 3,317 / 4,539 |
| Snapshots installed | 7,683 |
| Rejected reveals / legs claimed by relay | 12,578 / 13,496 |
| Runs that lost all coordinators | 1,010 |
| OVERDUE escrows, each explained by a long outage | 907 |

The simulation has found no bug in the production code. That is only worth something if it can, hence the next table.

## Breaking each rule

Each row is one edit to a scratch copy, run from seed 1 in batches of 60 until a batch failed.

| Rule | Edit | Failing seeds | Caught by |
|---|---|---|---|
| S1 | Reserve in leg order | 24 of 60 | S1 |
| S1 | Start the ordered attempt before the optimistic one is cancelled | 21 of 60 | S1 |
| S1 | Queued legs never expire | 4 of 60 | Audit |
| S2 | Send the secret when REVEAL is proposed | 59 of 60 | S2 |
| S2 | Accept a second decision | 2 of 60 | S2 |
| S3 | Omit `not_after` | 59 of 60 | S3 |
| S3 | Reveal on every ledger, guarded or not | 5 of 60 | S3 |
| S3 | The ledger ignores `not_after` | 8 of 60 | Audit |
| S4 | Relay the secret of an expired claim | 15 of 60 | S4 |
| S5 | Accept a relay that leaves a gap | 1 of 300 | S5 |
| S5 | Leave reveals out of snapshots | 1 of 60 | Audit |
| S5 | Discard reveals before they are acknowledged | 13 of 60 | S5, audit |
| S5 | Refund without waiting for watermarks | 4 of 60 | Audit |
| S6 | Report SETTLED after the first claim | 56 of 60 | S6 |
| S7 | Forget request IDs | 59 of 60 | S7 |
| S7 | Accept a request ID with other fields | 58 of 60 | S7 |
| S7 | The shard forgets finished submissions | 46 of 60 | S7, S6 |
| S8 | No fence | 59 of 60 | S8, clock |
| S8 | A fenced member supports any log | 8 of 60 | S8, determinism |
| S8 | No new term after a restart | 47 of 60 | S8, a panic, a message storm |
| S8 | One peer's answer completes the survey | 12 of 60 | S8 |
| S8 | A peer's restart does not restart the survey | **0 of 240** | Only `TestSurveyRestartsWhenAPeerDoes` |
| S11 | Read without a quorum round | 2 of 60 | S11 |
| Clock | Use the leader's own wall clock | 4 of 60 | Clock |
| Delay | Apply an entry as soon as it commits | 60 of 60 | Commit delay, clock |

## Checks that later fixes had weakened

A review found four. Each repair was tried against one edit of the product.

| Gap | Repair | Edit | Before | After |
|---|---|---|---|---|
| Refunds had moved to the first timeout, ahead of the scripted outages | An outage must begin while an escrow is held | One refund does not prove `REFUNDED` | Passed | 3 of 5 cases fail |
| | | No refund from 40 to 65 s after the first timeout | 4 of 16 fail | 12 of 24 fail |
| S1 ignored the attempts that a rollback had removed | Only the shard's own rules omit them | A ledger accepts a second cycle with a used ID | No S1 violation | S1 |
| `Cluster.Submit` reported a refusal that might never be logged | It must be logged within 5 s, also after the test's end | Log no refusal at admission | 3 tests passed | They fail |
| IDs never expired, and a `Cluster` had no steady clock | Both as in production | No expiry; no steady clock; a gap counts towards the retention | No test | Each fails |

The first repair found [a bug](../bugs/outcomes/inquiry-drops-lock-reports.md), and lowered the tolerated outage from 54.5 to 54.2 s.
With `id_retention` equal to the history's, seed 34 broke S7: its client repeated a submission after the ID had expired, which counts as new.
So the IDs outlast every fault, and expire only after the load. Seeds 710,000 to 710,499 pass.

## What the edits showed about the simulation

- **The first version missed two more**: the second decision and the relay gap, in 240 seeds each. A role's commands to its
  own group always arrived in order, so the state machine's defences were never needed. In production the submitting
  goroutine can be preempted across a change of leadership. Half of the seeds now delay some of these commands by up to
  3 s. The relay gap is still rare, so the 60 default seeds do not guard it.
- **One edit hung the test** at 8 GB. Without a new term, the leader's stale match index makes it repeat a rejected append
  for ever, and duplication multiplies the messages. A run now fails at 5 million events.
- History never expires in a run, and payloads are too small to reach the replica's admission limits. Unit tests cover both.
