# Under overload the gateway refuses first

## Problem

`cervane bench overload` offers three times the measured capacity. At 9bd3c5c, on an idle 32-core machine and three seeds,
only 63%, 61% and 50% of capacity still settled, and the p99 of a refusal was 16-21 s. Memory stayed bounded.

The ledgers fell from 12 cores to 6-8 while the coordinator rose, so the shard was the limit. Two causes:

1. The design guessed that a refusal is cheap. But a shard logs each one and writes it to history, so that a refused ID
   stays refused, on the goroutine that also limits capacity. The gateway's own limit, 250,000 unanswered submissions, was
   above the shard's 100,000, so all the excess reached the log: 750,000 to 1,080,000 refusals a run.
2. The SDK resends `OVERLOADED` with a back-off. An open-loop sender thus never saw a refusal, and its retries added to
   the offered load.

## Options

| Option | Verdict |
|---|---|
| Do not log a shard's refusals | A retry could then settle an ID that a client had been told was REFUSED. |
| Answer with the retryable error `OVERLOADED` before the log | Chosen. It is not an outcome, so it needs no record. The gateway's limit is now 3/4 of the shard's. |
| Divide that limit among the gateways | One client on one of many gateways would be refused on an idle cluster. The shard's limit stays as the backstop instead. |

`PipelineOptions.ReportOverload` returns the error to the caller at once, and the open-loop runner uses it. The two
changes were not timed apart: without the second, a client cannot observe the first.
[cluster-throughput.md](../measurements/cluster-throughput.md) has the figures after both.

## A backlog after an outage

[Admission by capacity](admission-by-capacity.md) has replaced the limit that this section chose.

With `first_timeout=6s` the black-box check missed the outcome bound. After each outage the finder started its whole backlog,
up to 187,500 cycles. They missed their deadlines, and a cycle that fails costs a ledger more than one that settles. Half a
second after each refusal the finder started them again. In one run it submitted 1.5 million cycles, of which 124,000 settled
while 400,000 were open. A fixed limit cannot suit both 110,000 cycles/s and a slow machine with a short timeout.

| Option | Verdict |
|---|---|
| Refuse more at the shard | Alone it is no cure: a refusal is logged too, and the finder repeats it. Kept as a backstop for clients, while a reachable ledger answers late. |
| Grow a window with each timely cycle, and halve it on a late one | Not built. The signal comes a quarter of the timeout late, by when the window has doubled, and payers that lock for themselves are late without congestion. |
| Allow what settled in the last quarter of `first_timeout`, plus a minimum | Chosen for the finder. By Little's law, what is in flight then drains in that time, and an outage empties the window by itself. |

The minimum is what 3,000 cycles/s finish in the rest of the time until the decision's deadline: 52,500 by default, so a finder
that takes over at the key rate needs no ramp. The driver also keeps only 2,048 polls unanswered on a ledger, and sends no
Reserve for a cycle that it is aborting. The changes were measured only together, in one run each: `bench tiered` at 30,000
postings/s on 4 ledgers and 8 cores, `first_timeout=6s`, and the shard stopped for 5 s and then for 7.5 s.

| | Refused cycles | Back to normal latency |
|---|---|---|
| Before | 360,000 when the run was stopped | Not within 12 s |
| After | 11,803 | After 6 s |

Still open: one chaos run on 8 cores (`--seed 9122`, scarce funds, every process killed twice) delivered 18,000 outcomes 12 s or
more late. The guess was that the driver, which derived each late abort's outcome again every 200 ms, was saturated. It now
derives only after new answers, but the earlier code also ended 32,000 cycles within 3 s of a 10 s outage. In those profiles the
largest cost was the audit's own `GetCycle` polls, half of ledger 1's CPU, and the failed run's audit was 26 s behind.

That run's commit, rate and liquidity were not recorded. Two runs of the seed on 5638340, the last commit with the earlier derivation,
had no late outcome. Each took 40 s of traffic on 8 pinned cores of a machine with a load average of 30 to 70, with both kills of every process:

| Flags | Settled | Refused or refunded | Audit behind by |
|---|---|---|---|
| `--rate 1200 --liquidity 0.1` | 181,284 | 8,145 | 12.7 s |
| `--rate 4000 --liquidity 0.02` | 1,178,459 | 92,589 | 15.4 s |

Three runs of the seed on release 0.3.0 had none either. So the cause is unknown, the guess is unconfirmed, and no test shows the bug.
The [collapse under a backlog](../bugs/netting/backlog-collapses-slow-cluster.md) fits that run, which had a backlog after each kill, but that is unconfirmed too.

## Watcher lag at the required load

With 20 s of watcher lag and failing leaders, one run at 2,000 chains/s refused 87,617 cycles as overload. The limit for a lagging
ledger was 100,000 x (3 s / lag)^2, about 2,040 pending cycles, and a busy ledger normally has more than half of that. So a stall of
a second reached it, and the finder repeated each refused cycle after 500 ms. `bench lag-recovery` did not reproduce that with kills
alone on 8 lightly loaded cores (two runs), but refused 42 cycles once leaders were paused too.

A shard claims every leg itself, so the refusals protected nothing. With the guard, the limit now starts at 30 s, the lag from
which an escrow can become overdue: no refusal in the same run, and a worst second of 1,857 ms instead of 2,001 ms, which follows a
paused shard leader. A floor under the limit was the other option, but it would have to grow with the cluster's rate.

At c5c21ae, on 8 idle cores, one run of 45 s refused nothing for overload and had a p99 of 1,424 ms. Its worst second was 1,220 ms
after a kill and 1,898 ms after a pause, which waits 0.7 s for an election.

## Postings

A ledger refuses work only when its own commands are overdue. It does not see a backlog in the finder or the shards.
With `tiered` on a saturated disk, the finder kept its maximum of 375,000 cycles in flight, and the p99 reached 15 s.

| Option | Verdict |
|---|---|
| A lower lag limit in the ledgers | The queue is not there. A ledger's refusals also hit reservations, which delays admitted work. |
| The finder asks the ledgers to throttle | Not built. A refused posting has then already crossed the gateway, and the ledger cannot tell it from a withdrawal without decoding it. |
| The gateway lowers a rate while a delay is high | Not built. With a dead time of a second, a controller that integrates overshoots or reacts late. |
| The gateway admits the measured throughput, scaled by the delay | Chosen (`gateway/postlimit`). |

The delay needs no new message and no common clock. The finder's status has its cursors, which the gateway compares with those of its own confirmed postings, and its counts of
cycles, which give their time in flight by Little's law. The throughput is the rate at which postings were admitted one delay earlier.

Two first versions failed. One measured from the confirmation and rounded to its polls, which a saturated finder answers late. It read 0.6 to 1.8 s while
the p50 rose to 3.5 s. The other learned a high usual delay gradually, and in a model with distant sites it stayed at 27% of the offered rate. A delay is now adopted at once
if it persists at the guaranteed 10,000 postings/s. Such a cluster is held at that rate for some seconds, once.

Among large batches the limit is not fair: it refuses whichever comes next. A finder that does not answer limits nothing, so its loss refuses no posting.

On 4 cores of a busy machine, `bench posting-overload --rate 40000 --duration 24s --set ledger_count=2` refused 215,678 of 1.44 million postings. The worst p99 of one second was 2.5 s,
memory peaked at 4.4 GiB, and the audit passed (one run).

### The backlog before the limiter

On 32 cores, with 560,000 and 600,000 postings/s scheduled, the ledgers accepted 200,000 to 310,000, and the latency from the schedule rose by 0.5 s in each second.
I had attributed that slope to the finder, because its goroutine was 95% busy. The report's `send_lateness_ms` had all of it: 28.7 s of a p99 of 29.3 s at 700,000/s. The
load generator encoded and queued every row on the goroutine of its schedule, which reached 330,000 to 375,000 rows a second. With a goroutine for each ledger, it is at most 130 ms
late at 760,000/s, and the gateway refuses the excess.

### A limit that oscillated

Offered twice its capacity, the cluster then had a worst second of 4.1 to 4.5 s, and later ones alternated between 2.5 and 3.7 s (two runs, with one and three gateways). The model of the
limiter's test had no dead time. With 280 ms for a confirmation and 150 ms of netting window it showed the same cycle, of 7 s, and lost 5% of the throughput.

The measured delay is that of postings that were admitted one delay ago. So the limit stayed low until the queue was empty, was lifted, and admitted twice the capacity for over a second.

| Option | Verdict |
|---|---|
| Divide the cycles in flight by the rate at which they end | It leads the measured delay, but a burst that the cluster can carry looks the same for half a second. Not built. |
| Limit the growth of the admitted rate | It would refuse a cold start and every burst. Not built. |
| Once the delay is high, steer the time that the admitted, unfinished postings need at the recent peak throughput | Chosen. The gateway knows its own admissions at once. The peak keeps a failover's stall from looking like a loss of capacity. |
| Keep the limit for a second after the delay was last high | Chosen with it. Keeping it for as long as anything is refused was built first, but then a low limit can only rise by 40% in each round. |
| Count a fast ledger's confirmation as if that ledger were slow | Chosen. Ledger 14's 250 ms had hidden the first 230 ms of ledger 1's backlog. |

In the model, the longest latency after the first peak fell from 2.4 s to 1.4 s, with the whole throughput. The first peak only fell from 2.45 to 2.25 s, because nothing
is known about the capacity before it. Three gateways with shares of 1/2, 1/4 and 1/4 behave like one.

### Imports

An import of 1.2 million rows into a cluster on four busy cores had 540,000 refusals in its first 50 s, and ended without an error after 83 s. The delay stayed between 0.8 and 3.4 s. But the import kept the limit
exhausted, so a member's single posting was refused as often as a batch. A batch of up to eight postings may now run 500 ms ahead of the limit instead of 50 ms.
