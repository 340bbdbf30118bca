# Payouts to high addresses starved

**Found by** an independent test of the vault and imports.

**Symptom.** Under 10 withdrawals in each block, one to `0xf1...` was unpaid after 130 blocks.

**Cause.** The ledger lists an address until its payment is final, and an attestor sent only the first 50 with any change.

**Fix.** `payoutQueue` puts new totals first, by age, and rotates the others. Asking the vault about each address first would take hundreds of calls for each transaction.

**Cost** (from the code, not measured). An attestor keeps a queue of the addresses with payouts.

**Test.** `TestConformance`, "steady payouts starve no address".
