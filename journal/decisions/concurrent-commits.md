# Commits without a common lock

## Problem

Workers searched in parallel and committed under one spin lock. On a cluster at 420,000 postings/s of `tiered`, that lock took 6 to 17% of the active finder's CPU time.
In `bench/netting` at 1.1 million postings/s on 7 workers, it took 2.4 s beside 0.6 s of commits.
