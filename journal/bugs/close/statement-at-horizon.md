# A statement without a start failed while history expired

**Found by** an independent test of lists under steady traffic; the omissions by a review of the cause.

**Symptom.** Up to 4 of 1,500 first pages got `CURSOR_EXPIRED`, as did every second page that was requested 2 s after the first.
In unit tests, a statement and a period of operator actions also omitted entries without an error, and the stream of an account
that is newer than the horizon failed to start.

**Cause.** The horizon advances between the reads of one query. It passed the cursor that the query had just found, or expired an
index chunk after the check for expiry. A page of 100 entries also ended less than a second from the horizon.

**Fix.** A first page starts again if the horizon has passed its cursor. Expiry is checked after the index scan has fixed its horizon.
A page continues past its `limit` until it is 10 s from the horizon, so its token lasts that long.

**Rejected.** Starting later than the horizon omits retained entries. Skipping expired entries between pages breaks the balances.

**Cost.** A page near the horizon can exceed `limit`, up to 3 MiB and four times the read budget. Only an entry with an obligation
reserves bytes for a reference. If a page is full earlier, a client takes longer, or a close moves the horizon at once,
the next page still gets `CURSOR_EXPIRED`: its entries have expired.

**Tests.** `internal/settlement/ledger/statement_expiry_test.go`.
