# A withdrawal was paid again at each signature

**Found by** an independent comparison with outside services.

**Symptom.** With a token whose `transfer` returns false on success, a withdrawal of 100 received 800.

**Cause.** The contract took `false` for a transfer that had moved nothing, and neither reverted nor recorded it.

**Fix.** The contract compares its own balance. A deployed vault cannot change, so for one without `CHECKS_BALANCE` an attestor simulates each transfer from the vault's address, and signs only those that succeed. Paying such a vault's withdrawal exactly once was rejected: the vault never records it, so the next withdrawal to that address would include it again.

**Cost.** Two `balanceOf` calls for each payment. An old vault costs one `eth_call` for each listed payout, and with such a token it pays nothing.

**Test.** `TestTokenThatReturnsFalseIsNeverPaidTwice`, with the bytecode of 0.5.0.
