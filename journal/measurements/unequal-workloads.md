# Generating and timing traffic with unequal amounts

## Problem

The only generator planted chains of one amount, which the finder matched by a hash look-up, so its figures said little
about real debts. Two reference shapes, `tiered` and `sparse`, were defined by a program that holds the whole day in
memory, sorts it, and keeps a set of all amounts. Five minutes at 120,000 postings/s are 36 million rows.

## Decisions

**One scheduler for three shapes.** Each shape is two Poisson processes, of chains and of single debts, that feed a ring
of milliseconds. A varied rate draws its next arrival again, which is exact because the process has no memory. The files
of the `chains` shape are byte for byte what they were, so the seeds of the fault tests keep their meaning.

**Distinct amounts from a bitmap.** The residues of the amounts, modulo at most 2^28, take 32 MiB and keep 134 million
successive amounts distinct. Writing a sequence number into the low bits would need no state, but it takes 25 bits, and
half of the amounts have fewer than 27.

**Funding by a first pass.** Gross debts need the whole day, so it is generated twice: 0.27 to 0.41 µs a posting, in the
background while the cluster starts. Expected debts would need no pass, but with σ = 2 they leave many accounts short.

Against the reference program, at 100,000 postings/s for 10 s (reference first):

| | `tiered` | `sparse` |
|---|---|---|
| Active participants | 165,702; 165,151 | 373,387; 373,113 |
| Pairs with a debt | 342,647; 342,515 | 1,001,839; 999,366 |
| Of those, with a debt back | 154,444; 155,030 | 92,272; 92,262 |
| Postings of the busiest participant | 92,816; 92,207 | 5,706; 5,689 |
| Of the 1,000th | 84; 84 | 29; 29 |
| Funded accounts | 309,010; 310,268 | 815,728; 814,910 |
| Share of ledger 1 | 30.72%; 30.77% | 30.87%; 30.66% |
| Median amount | 1,000,251; 1,001,799 | 1,142,039; 1,140,474 |

**Members in batches.** One call for each participant without an account made the set-up of a short `tiered` day take
33 s. Registering all names first, 10,000 in a call, also takes the registry out of the deposits' path: 2.6 to 4.4 s for
days of 20 to 60 s.

**Latency from the event that funds a cycle.** With scarce funds, the time since a cycle's last posting mostly measures
the wait for cash. The runner keeps, for each account, a stack of the increases of its available funds that no later
one started below. When a leg takes an amount, the top entry below that amount is the last time that the account could
not have paid it. A full history of balances would give the same answer, but a dealer's changes thousands of times a
second. The times are the ledger's, less its configured skew; the time of receipt would leave out the commit delay.

**Files without pointers.** A file's rows had three strings each, and finding an obligation's `at_ms` compared them:
three or four cache misses, eight times for each cycle of `sparse`, on the goroutine that times the outcomes. By
estimate that alone would fill a core at 110,000 cycles/s. Rows are now 24 bytes, and one 8-byte slot holds part of a
hash and the time.

A `tiered` file of the reference program, 60 s at 120,000 postings/s, replayed at 81,742 discharges a second; the
generator's own day gave 81,317.

**Locating a stall.** Postings are counted when their events are audited, so a dip can come from the runner, a stream or
a ledger. Each second therefore also records the send lateness, the event lag and the slowest sampled posting. In 75 s of
`sparse` on 32 otherwise idle cores, the first was mostly under 30 ms and the second under 0.9 s, while results from
ledger 1 took up to 4.1 s: once with the disk saturated, and once without. A leader that lags by 250 ms refuses new
postings, and the SDK's doubling backoff then lengthens their wait.

## Wrong guess

*"A run of 20 s shows whether a shape is sustained."* `sparse` has a p99 of 1.1 s for its first 15 s, while the graph is
too thin to hold cycles that nobody planted. Searches become expensive only after that. Rates of long days therefore
start at second 60, and the summary compares the first and the last quarter.
