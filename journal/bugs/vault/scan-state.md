# The scan of events lost its progress, and trusted a replaced block

**Found by** an independent comparison with outside services, and an independent test of the vault and imports.

**Symptom.** After a quiet period, no scan finished within a step, and no payout was signed. After a replacement of finalized blocks without events, the attestors stalled instead of exiting. By Arbitrum's documents, its vaults would read nothing.

**Cause.** `ReadEvents` dropped its position at an error, kept a block's number without its hash, and took the contract's `block.number` for the chain's.

**Fix.** The scan keeps its position and events, and rewinds only after an omitted event. It has 30 s of a step. Each call checks the previous finalized hash. Where headers have `l1BlockNumber`, a binary search finds the first block. That was tested with a proxy, not on Arbitrum.

**Cost.** One more request for each new finalized block.

**Test.** `TestScanContinuesAfterATimeout`, `TestEventsAreReadOnAChainWhoseContractsSeeTheParentsBlockNumber`, `TestConformance`.
