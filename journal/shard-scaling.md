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
