# The baseline

Commit `10644c33755237f46919d5dc6adf40768a70f962` is the first that does the whole job. It reserves one leg after
another and locks in a second round. Nothing in it was tuned on a cluster.

The figures below were taken at 3e72ae4, a few commits earlier, on the standard profile and a 32-core AMD EPYC virtual
machine that was also compiling. [cluster-throughput.md](cluster-throughput.md) has the side-by-side runs of the baseline
commit itself on an idle machine.

| Run | Result |
|---|---|
| `cervane demo` | 21 s, clean audit |
| World trade, 17,088 debts | 10,339,945,733,721.53 cleared, 99.99999% of the maximum circulation, in 12,938 cycles and 3.4 s |
| 40,000 participants, 5% in 40% of cycles, 30 changes/s, 64 s, seed 11 | 2,046 cycles/s, 7,403 obligations/s, p50 1,321 ms, p99 2,367 ms, 9.8 cores, 6.0 GiB, 0.31% refused as stale, clean audit |
| SIGKILL of all 48 processes at 2,000 cycles/s, restart after 1 s | Every acknowledged obligation and SETTLED cycle present; full rate 2 s later |

Cores by role in the third run: ledgers 5.5, coordinator 1.5, finders 1.4, gateway 1.2. Between 35% and 45% of all CPU
time was in the kernel.
