# An operator's cycle answered for a move

**Found by** an independent test of other testers' leads. `account move` reported SETTLED and moved nothing, after a cycle had been submitted under the move's derived ID.

**Cause.** Only `finder/` was reserved, and the comparison with the request checked no purpose.

**Fix.** `$move/` and `$trade/` are reserved too, and a cycle must have the roles of a requested move.

**Cost** (from the code, not measured). A program can no longer submit IDs with those prefixes.

**Tests.** `TestPrefixesOfMovesAndTradesAreReserved`.
