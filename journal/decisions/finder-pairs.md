# A finder with one amount for each pair, and concurrent search

## Problem

On debts of unequal amounts the finder held its latency target only to about 5,000 discharges a second. It kept every
obligation, had a search state for each participant and ledger, and spent 76-89% of its time searching on under two cores.
The targets were 120,000 postings/s on `tiered` and 100,000 on `sparse`, with 99% of the value of netting the shortest cycle
after each posting.

All times below come from a shared 32-core machine with a load average of 30 to 85, one run each. Compare only figures in one
row, which were taken side by side. `bench/netting` runs the finder in virtual time.

## Design

- **No obligations.** A leg names a pair and an amount. The journal carries the *change* of what one leg can carry, so the
  grant of a planned leg cancels against its hold and touches nothing but the cycle's own record.
- **A graph of participants.** An arc has a ledger mask and no amount. Only a participant with an unfunded or blocked account
  has more than one search state. With ample cash a search never reads a mask, and a second ledger on an existing pair needs no search.
- **Commits only remove cycles.** Workers therefore search without a lock: "no cycle" stays true, and a cycle that is found is
  checked again under one lock. One lock instead of one for each pair keeps probes, exposure, caps and dust as serial code.
- **Records are decoded on the streams' goroutines, but applied on the planning goroutine.** A claim changes two accounts. That
  takes 10-20% of a core at 600,000 legs/s. Applying them on the streams would need atomic accounts; it is the next step.

## Each change alone

| Change | Before | After |
|---|---|---|
| 15 neighbors in the participant's cache line, and a level tested before it is stored (21 s of traffic, planning CPU) | `sparse` 26.9 s, `tiered` 38.8 s | 19.2 s, 32.5 s |
| A level's arcs copied to one array and scanned from there | 17.4 s, 27.2 s | 15.1 s, 22.9 s |
| Prefetching the lists that exceed a line (`sparse`, search time for 10 s) | 7.8 s | 7.4 s |
| Committing in rounds of up to 12 cycles (`tiered`, 8 workers) | 45.0 s | 41.9 s |
| Taking the commit lock without parking (`sparse` on a cluster: lock wait of all workers in 5 s, and cycles/s under overload; not side by side) | 8-11 s, 22,000-36,000 | 2-3 s, 41,000-67,000 |
| Accounts that get cash wait for a running plan (world trade funded at 25%, share of the bound) | 96.4% | 99.85% |
| Deferred searches earn 30,000 scans for each cycle found (`x10` with a mixed backlog: deferred queue after 30 s) | 52,000 and growing | 0 |

The value is 100.3% of the baseline on `tiered` and 100.0% on `sparse`, at 40,000 firms. `sparse` fills its graph for a
minute: it discharges 38,000 a second at second 15 and 93,000 from second 60, and a search then costs 6,500 scans. Runs of 20 s
show a third of that cost.

## What failed

- **Parking on the commit lock** was the largest loss, and invisible in CPU profiles: the finder fell behind on 2-4 cores with
  8 workers. The lock was held 15% of the time, but a woken goroutine waits on the thread of the one that woke it, which keeps
  searching. Committing in rounds was built first, on the guess that the number of acquisitions mattered. Timing the wait found it.
- **Branching on a repeated participant.** With set-off, the shortest closed walk can pass through a participant twice. Repeating
  the search with that participant restricted to either ledger is exact and short. It is also exponential in the number of such
  participants: finishing `tiered` at 10-25% funding took 298 s of CPU, against 23 s for depth-first enumeration. Enumerating from
  both ends in turn, with a growing budget, takes 6.7 s: one end is nearly always narrow.
- **A first scan limit of 100,000 instead of 8,000** settled 420,000 instead of 560,000 cycles in 10 s of an overloaded `sparse` run.
- **Retrying the parts of a plan that rounding withheld** gave 99.87% instead of 99.85%, and was removed.
- **Counting a retraction against the exact balance** leaked that balance through the time of the exclusion. The test that compares
  what a member sees for close balances caught it.
- **Planning all of a large burst together** made an unrelated pair wait 8 s, because a plan settles small amounts last. Postings
  whose parties have few others in the burst now bypass it, which gave 2.7 s on a busy machine. Most of that was spent behind the
  import's 140,000 cycles in flight, so an import now gets a quarter of the limit. That change was measured only at a load
  average of 60-80 (3.2 and 4.6 s), so its gain is unknown.

## Rounding and exact funding

Rounding every payer's funds to six bits would split each cycle that takes an account's last funds into up to five. Workloads
fund accounts with exactly their debts, so that would be common. Funds that cover all of an account's debts, including those in
flight, are therefore not rounded: they limit no cycle, and nothing that another member does without paying changes that fact.

## Not solved

With accounts funded at 10-25%, a quarter of the searches reach their limit, because unfundable cycles stay in the graph. Those
searches cost 100,000 scans each and find about 5% of the cycles. At 30,000 postings/s the p99 from the funding event was 3.8 s on
an otherwise idle machine, against a target of 2 s. One bit-parallel search for 64 deferred pairs, or more cores for them, is untried.
