# The latency of a cycle

`tiered-peak` took 791 ms at the median and 1,044 ms at the p99. The floor is twice the commit delay of a cycle's slowest ledger, once to lock and once
to claim: 286 and 500 ms.

| Step, ms | Cycles near p50 | Near p99 |
|---|---|---|
| Netting window, including the posting's commit delay | 350 | 350 |
| Gateway, batch window, finder's tick, Begin | 41 | 41 |
| Lock | 164 | 243 |
| Log REVEAL | 10 | 11 |
| First claim | 55 | 151 |
| Other claims | 164 | 244 |
| Log the outcome | 9 | 11 |

The table is from release 0.4.0. Three changes followed: the [adaptive window](../decisions/adaptive-netting-window.md), the
[parallel reveal](../decisions/parallel-reveal.md) and [hints](../decisions/post-hints.md).

## Method

Release 0.4.0 (93efd433) alternated three times with 4d499db6 plus the resend delay of 5db4817c, on 32 cores, with seeds 7300 to 7302. Only the new code has a log archive.
Two to four clusters ran at once, each on its own 8 or 16 cores and all on one disk. The new code had more neighbours, which inflates its CPU time by an unknown amount.
The host withheld 180 to 200 CPU seconds in each run of the first round. Runs lasted 15 to 24 s, and every audit passed. No cycle was refused. Latencies are in ms.

## Against 0.4.0

| Case | 0.4.0: p50/p99 | Cores | New: p50/p99 | Cores | Value cleared |
|---|---|---|---|---|---|
| `tiered-peak` | 788/1,044; 786/1,047; 780/1,048 | 2.4; 2.4; 1.9 | 377/587; 368/571; 369/568 | 3.0; 2.5; 2.3 | -0.11% to -0.01% |
| `peak` | 787/1,108; 787/1,101; 782/1,103 | 2.8; 2.7; 2.2 | 529/938; 516/923; 516/923 | 3.3; 3.0; 2.6 | +0.14% to +0.35% |
| `bursts` | 973/1,727; 839/1,234; 821/1,190 | 6.4; 5.6; 4.8 | 789/1,231; 763/1,129; 760/1,125 | 6.0; 5.3; 5.1 | Within 0.04% |
| `scarce`, from the last posting | 931/5,535; 918/5,407; 911/5,411 | 5.3; 5.1; 4.3 | 869/5,311; 852/5,371; 851/5,291 | 5.5; 4.9; 4.6 | Within 0.06% |
| `x10 --backlog 1000000` | 916/2,075; 821/1,117; 811/1,108 | 7.7; 7.1; 5.7 | 749/1,003; 757/1,395; 743/988 | 7.2; 6.7; 7.2 | Within 0.02% |
| `tiered`, 120,000 postings/s | 1,300/4,061; 870/1,312; 843/1,243 | 10.7; 9.7; 8.2 | 804/1,206; 834/1,708; 803/1,349 | 9.9; 9.2; 9.8 | Within 0.08% |

The target of 380/570 ms is met at the median, and at the p99 in one run of three. **2 cores are missed.** The p99 of `tiered` was worse in two rounds, and that of `x10` in one.
Those two shared the disk with each other, and the log archive stalls when the disk is saturated, but no run without the archive separated the causes.

## Each change alone

`tiered-peak` with the log archive, one run each, seed 7300.

| Changes | p50/p99 | Cores |
|---|---|---|
| The parallel reveal | 744/945 | 2.4 |
| The adaptive window | 503/906 | 2.5 |
| Hints | 766/1,038 | 2.5 |
| The reveal and the window | 461/812 | 2.6 |
| All three, earlier in that round | 377/587 | 3.0 |

Hints gain almost nothing while the window applies, and 84/225 ms without it. On 4 cores of a shared machine, all three together cost 3 to 4% more CPU than none.

## What did not pay

One run each, beside a run of the default with the same seed. A [batch window](../decisions/batch-windows.md) is given as the slowest ledger's, the divisor of the gap, the maximum and the shard's.

| Variant | p50/p99 | CPU | The default beside it |
|---|---|---|---|
| Windows 5, 4, 40, 5 | 352/573 | +11% | 377/587 |
| Windows 5, 8, 30, 5 | 340/552 | +22% | 368/571 |
| Windows 10, 8, 30, 10 | 347/569 | +17% | 368/571 |
| Windows 5, 6, 40, 10 | 344/559 | +4% | 369/568 |
| Windows 10, 4, 40, 5 | 362/559 | +17% | 369/568 |
| Raw socket system calls | 378/588 | -1% | 377/587 |

The windows stay, because CPU is the target that is missed. 5, 6, 40, 10 is the best candidate, and was not run at high rates. The guess that longer windows on
the fast ledgers would save CPU was wrong: 60 ms in place of 40 saved 1% on the shared machine. The profile is flat, with 27% in system calls and 10% in applying entries.

## Three sites

With round trips of 20, 70 and 80 ms, a cycle waits for three commits of its shard and two calls to its ledgers. The changes removed the last post's commit and the first claim's call.
The rest stays. Reserving before Begin has committed would lock funds for 30 s after each failover of the shard, REVEAL must precede the secret (S2), and the stream of outcomes is the shard's log.

| Run, once each | p50/p99 |
|---|---|
| 2,000 chains/s **without commit delays**, every leader in one of the two near sites | 169/313 |
| The same with the ledgers' leaders in all sites | 476/654 |
| The same with the shard's leader and the finder in the far site | 563/846 |
| `scenario three-sites --scale 0.1 --set ledger_count=4`, with commit delays of 20 to 250 ms, on a shared machine | 632/715 |

The first three rows were meant to have commit delays, which `cluster init` no longer sets.

## Failover

`failover` for 30 s at 120,000 postings/s, both variants at once on one disk. The target of 1.5 s is **missed**.

| Variant | p50 | Longest cycle without a fault | Ledger leader | Shard leader | Finder | Cores |
|---|---|---|---|---|---|---|
| Default | 894 | 1,323 | 1,884 | 1,621 | 2,947 | 9.4 |
| No window at any rate, and hints from ledgers with a delay over 80 ms | 577 | 1,006 | 1,752 | 1,488 | 2,842 | 10.1 |

Both runs also had cycles of 7 to 8 s outside those periods, nearly all of it before their submission. The cause was not found. The second variant took 8% more cycles, and so is not the default.

## Idle

Nothing was changed. In a profile, the ledgers' leaders take 41%, their followers 29% and the shard 12%, and no function of the project exceeds 9%. 0.2 cores would need quiescent groups,
and the elections, the archive's lease, the clients' routes and the finder all detect failures by the absence of idle entries.
