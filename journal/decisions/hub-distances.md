# One search for the distances to 64 hubs

## Problem

At 540,000 postings/s of `tiered`, a sweep spent 75 of its 115 ms on the breadth-first trees of its passes.
