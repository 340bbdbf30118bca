# Concurrent moves got `NO_LIQUIDITY` beside unused providers

**Found by** an independent test that recorded clients' requests under faults. Of ten moves with ten providers, one settled. The refusal is final for its request ID.

**Cause.** Every request selected the provider with the most available.

**Fix.** The destination ledger selects one of the gateway's candidates, and holds the amount until the leg arrives, for at most 10 s (`VersionProviderHolds`). A hold only steers that choice. A request without funds gets none.

**Rejected.** By reasoning: counting a gateway's own moves leaves the collisions between gateways, and a random choice only makes them rarer. Further attempts under derived IDs would need a refusal's reason, which a derived refusal lacks.

**Cost.** One more commit on the destination and one more read for each requested move. A ledger has at most 4,096 holds, and answers `OVERLOADED` beyond them.

**Tests.** `TestConcurrentMovesSelectDistinctProviders`, with two gateways, and `TestHeldProviderIsLeftToItsMove`.
