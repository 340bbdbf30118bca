# A busy heap gets its huge pages back

## Problem

A node asks for huge pages over its whole heap, but after 150 s of `tiered` at 420,000 postings/s only 19 of the machine's 40 GB of anonymous memory had them. In `sparse`, ledger 1 had 54%, ledger 9 had 37%
and the gateway 39%. Whenever the Go runtime returns a few free pages to the kernel, it splits their huge page, and a growing state later settles there for good. `khugepaged` restored 8 of them in 10 s, for the whole machine.
So the share of a ledger's random accesses that miss the TLB rises during a run.

I had looked for page faults, which were thought to be a large part of the nodes' CPU time. In 4 s of `perf` of `sparse` at full size they were under 3%, allocation 3.1%, marking 1.9%, sweeping 0.5% and releasing 0.2%.

## Options

| Option | Verdict |
|---|---|
| An untouched ballast, which raises the runtime's threshold for releasing memory | Not built. Every idle node would keep a tenth of it, and the heap's metrics would be wrong. |
| The tables outside the heap | Not built. Views share their chunks, and rely on the collector. |
| `MADV_COLLAPSE` over the whole heap | Not built. It fills released ranges again, and each call drains the page lists of every CPU. |
| Find the ranges that are resident and not huge with `PAGEMAP_SCAN`, and collapse those (chosen) | Adds no memory. At most 16 MiB four times a second. It needs Linux 6.7. |

## Result

`bench tiered --skew 0.95` with one ledger, one replica and one finder. Old and new ran at the same time on the same four cores of a shared machine, with one seed for each pair.

| Before, after | 70,000 postings/s for 72 s | 60,000/s for 58 s, `--backlog 2000000 --mix-backlog` | The same, another seed |
|---|---|---|---|
| The ledger's share of huge pages | 59%, 95% | 88%, 97% | 63%, 89% |
| Its CPU time, s | 42.4, 40.8 | 37.3, 37.0 | 42.0, 40.3 |
| The CPU time of all five nodes, s | 109.5, 107.6 | 96.4, 95.7 | 102.6, 100.4 |

The ledger gains about 1% for each tenth of its memory that is restored. Heaps of several gigabytes were not measured.

## Only where it pays

That first version ran in every process with a heap above 64 MiB. In the whole cluster at 500,000 postings/s it took 1.6% of all CPU time around second 20, about as much as it could save: a range costs some 3 ms
on this virtual machine, and small heaps are mostly garbage, whose pages are split again. It now runs only in a process that uses half a core and has 256 MiB of live heap, and only in the lowest addresses, up to that live size.
Those are the finder and the busiest ledgers and shards, whose serial stages set the latency.

In a pair as above, at 75,000 postings/s for 76 s, the ledger had 65% and 88% of huge pages, and used 44.3 and 42.4 s of CPU time. Its mean memory was 663 and 649 MiB. A second pair was overloaded by other work, and says nothing.
