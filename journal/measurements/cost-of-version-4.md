# What the fixes of version 4 cost in speed

`cervane bench tiered --seed 1 --duration 45s` at its default 120,000 postings/s, on an idle virtual machine with 32 AMD EPYC cores.
Release 0.3.0 (8a524f9) and f974eac ran alternately, three times each. Every audit passed.

| | 0.3.0 | f974eac |
|---|---|---|
| Obligations discharged per second | 81,293; 81,276; 81,244 | 81,268; 81,264; 81,284 |
| p99 from posting to SETTLED, ms | 1,231; 1,218; 1,226 | 1,228; 1,221; 1,226 |
| CPU of the cluster for each posting, µs | 82.0; 72.3; 76.6 | 80.0; 76.3; 79.6 |
| History for each posting, bytes | 643; 658; 662 | 665; 677; 680 |
| Disk after 45 s, GiB | 6.5; 6.4; 6.5 | 7.3; 7.2; 7.2 |
| Peak memory, GiB | 11.7; 11.6; 11.6 | 11.7; 11.8; 11.8 |

The median CPU time is 4% higher, which is inside the range of 0.3.0. History grows by 3%. Most of the other 0.7 GiB of disk is
there after 5 s; the cause was not measured, but each ledger now notes each of the 400,000 members.

This rate is below saturation, so it says nothing about the highest rate. Scarce funds, where the fixes for the exact balance and
for dust cost most, and submitted cycles were not measured on a cluster.
