# What the fixes of versions 4 to 6 cost in speed

The method is that of [cost-of-version-4.md](cost-of-version-4.md), with d095af6c as the new build. Every audit passed.

| | 0.3.0 | d095af6c |
|---|---|---|
| Obligations discharged per second | 81,262; 81,260; 81,286 | 81,283; 81,279; 81,265 |
| p99 from posting to SETTLED, ms | 1,236; 1,215; 1,214 | 1,220; 1,222; 1,228 |
| CPU of the cluster for each posting, µs | 85.3; 70.8; 72.3 | 77.4; 77.9; 81.0 |
| History for each posting, bytes | 651; 646; 641 | 693; 695; 683 |
| Disk after 45 s, GiB | 6.8; 6.4; 6.4 | 7.2; 7.1; 7.2 |
| Peak memory, GiB | 11.8; 11.6; 11.7 | 12.1; 12.2; 12.1 |

The median CPU time is 8% higher, which is inside the range of 0.3.0, and history grows by 7%. An earlier comparison with 8e00c5a1 gave
79.6, 69.2 and 70.5 µs against 82.6, 78.0 and 78.3, or 11% more. This rate is below saturation, so the highest rate may have fallen.
