# The console showed certain refusals as unknown results, or with a wrong reason

**Found by** an independent test of the console.

**Symptom.** `PERMISSION_DENIED` and a number beyond 64 bits were retried for two minutes, and then "may have applied". Buttons ignored the token's permissions. Every invalid input had one text. The Trades table cut its buttons, and Shortfalls stopped at ten debtors.

**Cause.** A denial counted as the error of one attempt, although it holds for every attempt with the same token. Messages were selected by the error's code alone.

**Fix.** A write stores the token of its attempts, and a denial is final if there was only one. A request that cannot be decoded is final too. Invalid inputs show the gateway's text. `Identity.is_delegated` tells who cannot approve.

**Cost.** None.

**Test.** `TestCertainRefusalIsNoUnknownResult`, `TestTradeResultsAndLayout`, `TestShortfallsListEveryDebtor`.
