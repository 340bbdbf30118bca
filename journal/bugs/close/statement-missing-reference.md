# A statement at the horizon had entries without their reference

**Found by** an independent test of statements under steady payments.

**Symptom.** 7 of 229 and 9 of 304 first pages had entries with an empty `reference`, and no error.

**Cause.** The gateway reads a page's obligations in further queries, and ignored one that had expired since the page was read.

**Fix.** If an obligation is missing, the gateway asks the ledger whether its entry has expired. If so, the first page of a
statement without a start begins after that entry, with the opening balance of that time. Any other page gets `CURSOR_EXPIRED`.

**Rejected.** Reading the page again repeats the race, so only a page that has expired entirely is read again. Omitting an
entry without the ledger's confirmation could hide retained entries.

**Cost.** One more query for such a page.

**Test.** `TestStatementHasNoEntryWhoseObligationExpiresDuringTheRead`.
