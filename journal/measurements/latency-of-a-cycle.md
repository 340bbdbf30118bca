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
