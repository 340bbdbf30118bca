# What the fixes of versions 4 and 5 cost in speed

The method is that of [cost-of-version-4.md](cost-of-version-4.md), with 11bb0aff as the new build. Every audit passed.

| | 0.3.0 | 11bb0aff |
|---|---|---|
| Obligations discharged per second | 81,305; 81,217; 81,272 | 81,227; 81,277; 81,249 |
| p99 from posting to SETTLED, ms | 1,232; 1,235; 1,227 | 1,228; 1,235; 1,228 |
| CPU of the cluster for each posting, µs | 82.6; 81.5; 77.7 | 83.8; 85.3; 79.9 |
| History for each posting, bytes | 647; 646; 652 | 676; 667; 683 |
| Disk after 45 s, GiB | 6.8; 6.5; 6.4 | 7.2; 7.2; 7.2 |
| Peak memory, GiB | 11.7; 11.7; 11.8 | 11.9; 12.0; 12.0 |

The median CPU time is 3% higher, and history grows by 5%. This rate is below saturation. Scarce funds and submitted cycles, which now
carry a digest, were not measured.

## After the fixes for accepted losses and witnesses

The same method, with d1fe0b6a. Every audit passed.

| | 0.3.0 | d1fe0b6a |
|---|---|---|
| Obligations discharged per second | 81,259; 81,272; 81,217 | 81,251; 81,274; 81,255 |
| p99 from posting to SETTLED, ms | 1,240; 1,224; 1,221 | 1,231; 1,227; 1,230 |
| CPU of the cluster for each posting, µs | 84.9; 77.2; 74.1 | 82.9; 82.2; 81.7 |
| History for each posting, bytes | 641; 650; 655 | 674; 675; 679 |
| Disk after 45 s, GiB | 6.7; 6.5; 6.4 | 7.3; 7.2; 7.2 |
| Peak memory, GiB | 11.7; 11.6; 11.6 | 11.9; 12.0; 11.9 |

The median CPU time is 6% higher, which is inside the range of 0.3.0. History grows by 4%.
