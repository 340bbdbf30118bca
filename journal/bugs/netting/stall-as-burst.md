# A stall at a high rate stopped the netting for many seconds

**Found by** a run of `bench/netting -time-factor 1` at 1.1 million postings/s of `tiered`, in which the finder was stalled for 1.5 s.

**Symptom.** The finder never recovered in that run. It waited for the end of a burst, and then computed a maximum circulation of 3.5 million debts for 69 s of CPU time. No sweep ran meanwhile.

**Cause.** Postings start their window when the finder applies them. Twice as many waiting postings as participants counted as a burst, which is planned as one batch.
Among 400,000 participants, a stall of the finder reaches that after 0.5 s at 1.1 million postings/s, and after 1.3 s at 540,000. So can a stall of the busiest ledger.

**Fix.** The finder keeps the counts of the last 16 periods of 350 ms. If their median is above 14,000 postings/s, up to 21 s of that rate are no burst. After a stall of 1.3 s,
the same benchmark was back to its usual window and cycles in flight within 2 s (one run).

**Test.** `TestPostingsThatAStallHasDelayedStartNoPlan` fails without the fix. It also checks that the same postings after no traffic are still planned together.

**Cost.** A real import on top of such traffic is searched debt by debt, unless it exceeds those 21 s. A stall in the first 3 s of the traffic, or one of all ledgers for over 3 s, still counts as a burst.

## The cycles that were 8 to 13 s late

[several-runners.md](../../decisions/several-runners.md) saw a few such cycles from 500,000 postings/s on. Those runs had legs of at most 64 obligations, which probably explains them.
With 220 ms from a plan to its grant on ledger 1, 12 s of `bench/netting` at 540,000 postings/s had a longest delay of 27.4 s with 64 obligations. With today's 250 it was 3.1 s, from the
growth of the in-flight limit at the start. At 1.1 million postings/s the busiest pair [exceeds those too](../../decisions/pair-window.md): 6.5 s after 8 s of traffic. Each figure is one run.

## Unrelated cycles during an import

This delay was not worked on. With `bench dense-import --participants 600` on 7 shared cores, alternately, the longest was 1.4, 1.5, 2.9 and 1.6 s before these changes, and 1.9, 1.3, 1.8 and 3.6 s after them.
