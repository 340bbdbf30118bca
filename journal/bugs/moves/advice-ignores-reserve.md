# An advised deposit only filled the cash reserve

**Found by** an independent test of the money rules. A deposit of 500.00 that "clears at least 500.00" cleared nothing, and `explain` gave the same shortfall.

**Cause.** The finder raises negative free funds to 0, and both started from that.

**Fix.** Both add `getUnfilledReserve`. The estimate still treats a receipt of another member as usable, because that member's reserve is private. No quote depends on receipts.

**Cost** (from the code, not measured). None is expected, because the reserve is already in the data that advice reads.

**Tests.** `TestAdviceAndShortfallFillTheCashReserve`.
