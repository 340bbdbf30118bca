# Four members stopped all trades of a ledger

**Found by** an independent test at the limits. With a million unmatched trades, even the match of an open, funded trade got `OVERLOADED`.

**Cause.** A match was checked against the limit although it adds nothing, and one party's share was a fixed quarter.

**Fix.** A match is always taken. A full table takes 250,000 more, from parties that have less than a tenth of what is left of them, so filling it takes about 100 members (`VersionTradeShare`).

**Rejected.** A share that shrinks from the start, as for debts, would refuse posts that the documented limits allow.

**Cost.** A ledger holds up to a quarter more trades.

**Tests.** `TestFullTradeTableTakesMatchesAndOtherParties`.
