# Faults at full load on separate machines

## Question

On eight machines near their limit, release 0.5.0 stalled for 7 s in a paying close, had a p99 of 24 s with one slow disk, and drained a backlog slowly after a power loss.
Does version 8 still do so at its own limit, and does it keep every confirmed write? One machine cannot tell: its nodes share the disk and the cores, and it has no power loss.

## Method

Three replica machines of 4 cores in three sites (round trips of 12, 28 and 32 ms), the archive's in the second, and a client of 8 cores in the first, with the defaults of `cluster init` and a backup.
Beside `bench tiered`, a recorder sent about 300 operations a second of every kind, and afterwards read and repeated each. A power loss dropped unsynced writes and the voting records.
Processors differ by up to a factor of two between such machines, and the hosts withheld 1 to 40% of their time. Each figure is from one run.

## Result

**No confirmed write was lost or applied twice.** The recorder found no violation in 136,448 and 83,331 operations. `cervane audit` passed 57 million events and the closed day of run 1, and the live audit 51 million of run 2.

Run 1 (d23be5a8) had 26,000 postings/s. A ramp on those machines had levelled off at about 35,000. Run 2 (53235033) had 24,000/s on slower machines, which were saturated before the first fault, so its times are those of an overload.
"Gap" is the recorder's longest write.

| Fault | Gap in run 1 | Gap in run 2 | Gap in 0.5.0, on other machines |
|---|---|---|---|
| Power loss of the first site's machine, 5 s | 1.4 s | 3.3 s | 3.3 s |
| Its disk at 100 IOPS and 5 MiB/s, 35 s | 1.8 s | 2.8 s | 2.9 s |
| 70% of its CPU time taken, 35 s | 1.9 s | | 11.0 s |
| Its disk full, 35 s | | 4.0 s; its nodes resumed by themselves | 2.7 s |
| None: a close with `--pay-due` | 7.8 s | 13.1 s | 7.1 s |
| Power loss of all, 4 s | 23.5 s | 31.1 s | 17.6 s |

**A backlog still drains slowly at the limit.** In run 1, the p99 of a posting rose from 3 to 17 s after the first power loss, and to 51 s over the next two faults, while no second's median exceeded 6 s before the third.
It was back under 5 s only after the close had paid the open debts. The machines of the first two sites were 80 to 90% busy throughout. The cause of that tail was not established.

**The paying close** nearly stopped netting for 23 s in run 1, and for 100 s in run 2. To measure its [shorter rounds](../decisions/close-payments.md), two further runs used the machines of run 2 at 16,000/s, without faults:

| Code | Gap | Seconds with under a fifth of the usual cycles, in steps of 5 | Refused cycles |
|---|---|---|---|
| 10f56ee4 | 9.0 s | 40 | 332,000 |
| 53235033 | 5.2 s | 5, and 20 more with under two thirds | 30,000 |

The closes of runs 1 and 2 took over five minutes each, with the power loss of all machines. The audit of run 1 took five minutes, and was bound by one core.
The runs took 16 core-hours.
