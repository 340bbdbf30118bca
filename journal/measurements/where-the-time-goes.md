# Where the time goes

## Questions for separate machines

One machine of 32 cores runs out of CPU time and disk near 400,000 postings/s, so it cannot answer these:

1. Which stage saturates first when CPU time is not shared: ledger 1's apply loop, the one active finder, or the audit? Do they allow 600,000 discharges/s on 24 machines?
2. What do `sparse` at 100,000 postings/s and a single busy pair cost when cores are not the limit?
3. Is every confirmed write kept after a loss of power, which drops unsynced data where SIGKILL does not? Three replica machines, two for finders and gateways, and the archive's suffice for this one.
