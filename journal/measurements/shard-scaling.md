# Submitted cycles on 1, 2 and 4 shards

## Problem

Four shards on separate machines settled 2.7 times as much as one, and nothing showed which stage was the limit.

## Finding the limit

One run of 12-15 s each, with standard commit delays, on virtual machines whose speeds differ by up to a factor of two.

| Shards | Machines for the ledgers | In flight | Cycles/s | Seen |
|---|---|---|---|---|
| 1 | 9 of 8 cores | 80,000; 160,000 | 86,400; 75,800 | The leader's machine lost 0.6 of 2.3 cores to steal time |
| 4 | The same | 320,000 | 285,600 | One machine with seven ledger replicas used 7.4 cores |
| 1 | 12 of 8 cores | 160,000 | 111,100; 166,800 | Two different leaders, whose driver held its mutex 96% and 83% of the time |
| 4 | The same | 640,000 | 463,600 | Drivers at 70-90%; the apply loops of ledgers at 33-98%, and one refusing |

**A wrong guess.** With twice the cycles in flight, one shard settled no more, on 1.6 cores, and a trace showed ten goroutines waiting
for the driver's mutex. That looked like a lock convoy. Passing every input to one goroutine gave 123,300 and 164,900 cycles/s on the
same two leaders. The driver is simply busy, at 4 to 7 us a cycle, and the leader's machine decides the rate.

**The load generator** sent every submission from one goroutine, at 1.2 us each, or 850,000 a second at best. Now two submitters for each
gateway run their own closed loops. This removes a ceiling that was near; its gain was not measured alone.

Its next limit was the recorder's one mutex, which every outcome took. At 462,000 cycles/s the gateways awaited only 473,000 of the 720,000
cycles in flight, and the runner used 4.3 cores. With outcomes recorded once a millisecond for each submitter, the gateways awaited 702,000,
and the runner used 3.2 cores at the same rate (one run each).

## Runs

`bench settlement --defer-audit` for 30 s at f22cf3f, with standard commit delays, 180,000 cycles in flight for each shard, and a round trip of
about 3 ms. The ledgers had 21 machines of 8 cores, each shard 3 of 4 cores, each of 4 gateways one of 4, and the runner one of 8. The runs on one
and two shards used different machines for them each time. Every audit passed. The last two columns are from 6 s of each run: the CPU time of
the leaders' drivers, and the wall time of the apply loops of the ledgers' leaders.

| Shards | Seed | Cycles/s | Times 157,182 | p99, s | Refused | Drivers | Ledgers |
|---|---|---|---|---|---|---|---|
| 1 | 7311* | 157,182 | | 2.4 | 0 | 68% | 12-17% |
| 1 | 7312 | 138,189 | | 3.1 | 0 | 85% | 10-16% |
| 1 | 7313 | 166,503 | | 2.7 | 0 | 73% | 11-17% |
| 2 | 7321 | 280,006 | 1.78 | 3.5 | 0 | 60-69% | 24-32% |
| 2 | 7322 | 315,929 | 2.01 | 2.8 | 0.3% | 70-84% | 28-33% |
| 2 | 7323 | 291,527 | 1.85 | 2.8 | 1.1% | 66-75% | 24-36% |
| 4 | 7341* | 462,380 | 2.94 | 3.0 | 0.1% | 48-66% | 33-52% |
| 4 | 7342 | 470,349 | 2.99 | 4.8 | 0.8% | 54-71% | 34-98% |
| 4 | 7343 | 582,828 | 3.71 | 3.0 | 0.2% | 69-74% | 46-73% |

*Before the recorder's fix. All refusals were `OVERLOAD`; submissions are divided evenly, so the slowest shard collects the cycles in flight.

**The target of 3.6 times is met in one run of three.** The first was limited by the runner. In the second, one machine led two ledgers and lost 1.7
cores to steal time; they were 94% and 98% busy, and one refused work. That machine was replaced before the third. There the drivers were as busy as a single
shard's, and the gateways used at most 1.7 of 4 cores. But half of the cycles in flight were between the gateways and the runner, and two gateways sent
only 30 and 48 MB/s against 74, so the path of the results may still have cost something. The ledgers would saturate near 800,000 cycles/s, by extrapolation.

Left as they are:

- Every gateway with a waiter reads all of a shard's outcomes. With four gateways that is 0.55 of the 1.45 kB that a leader sends for each cycle.
- The ledgers use 106 us a cycle beside one shard and 140 beside four. Their workers then run, and poll for 22% of a leader's CPU time.
- A quarter of the runner's CPU time writes the deferred replies to their files.
