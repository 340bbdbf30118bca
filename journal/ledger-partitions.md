# A ledger's debts in partitions

## Problem

For 500,000 discharges a second, ledger 1 applies 214,000 postings a second with their legs, and has 18 million debts open after five
minutes. With the two workers of [ledger-pipeline.md](ledger-pipeline.md) its apply loop was full at 125,000 to 140,000, while the
process used 2.3 of 8 cores. Two thirds of that loop was work on debts: posts, the pairs' trees, allocations, and prefetching them.

## Design

That entry rejected partitions because a leg's record has both parties' balances, and dealers are a party to most legs. That holds
for funds, but not for debts. Everything that a command does to debts concerns one debtor, and a command needs only one bit from
them: whether its ID is new, or whether its pair can carry its amount.

So the apply loop keeps swaps and funds, and queues operations for four partitions by debtor. Each partition answers *probes* for the
commands ahead, with "certainly" or "unknown". The loop checks the second kind exactly, after it has brought that partition up to
date. Every result is that of serial execution, so no rule depends on the partitions.
