# Every member could follow a provider's balance to the cent

**Found by** independent tests of the API and of the console. `GetLiquidity` gave the sum and the maximum unrounded. Its largest move also counted the caller's own offer, and providers without a limit on any source.

**Cause.** The gateway summed the offers before it removed the providers' names.

**Fix.** A member sees each other offer rounded as in the funding advice. The largest move counts only usable providers, and names its sources. The reason of a refused move without funds was a second, free way to search for the balance,
so such a request selects its provider from the rounded offers. A funded member can still approach an offer from above, and pays for the answer with a real move.

**Cost.** `GetLiquidity` for one ledger reads every ledger of its currency.

**Tests.** `TestLiquidityHidesTheProvidersFunds`.
