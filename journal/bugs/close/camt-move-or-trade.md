# A move or a trade made the camt.053 file invalid

**Found by** an independent test of the money rules.

**Symptom.** Each such entry had an empty `EndToEndId`, which the schema forbids, and lacked its reference.

**Cause.** The renderer assumed an obligation's or a request's ID.

**Fix.** A trade's ID is its `EndToEndId`, a move has none, and `RmtInf` has the reference. `AcctSvcrRef` is unchanged, so importers see no new entry.

**Cost** (from the code, not measured). None is expected, because only three fields of a report change.

**Test.** `TestCamtEntryOfMoveOrTradeHasItsReference`.
