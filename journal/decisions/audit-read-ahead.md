# The audit reads a closed day ahead

## Problem

On separate machines, `cervane audit` verified a closed day at 1.3 MB/s while every machine idled. It read one block of about 40 KB at a time, over a round trip of about 30 ms.

## Choice

The audit keeps 32 reads in flight while it verifies a ledger, and 8 for each ledger while it compares the unpaid debts. Digests, decompression and decoding run on those reads' goroutines.
The checks still see the blocks in order, so they and their first error are unchanged. It holds up to 32 decoded blocks.

Verifying ledgers concurrently was not built: ledger 1 has a third of the day, which would bound the gain at three times. `day verify` still reads one block at a time, because an export's directory is not safe for concurrent use.

On one machine, a whole `cervane audit` of 560,000 postings and their closed day of 121 MB took 10.3 and 10.1 s, alternating with 17.0 and 14.2 s before. It shared three cores with the cluster.
The bound from round trips is now 32 times as high. That is computed: this machine's kernel has no `netem`, and the rate on separate machines was not measured again.
`TestBlocksAreReadConcurrentlyAndVisitedInOrder` counts the round trips on a simulated clock.
