# `INV-1` was posted beside a stored `="INV-1"`

**Found by** an independent test of imports.

**Symptom.** A debt had a text formula as its ID, from release 0.5.0 or the API. After a spreadsheet had saved the file, its import posted the debt again.

**Cause.** The import looked up the other spellings only of numbers and formulas.

**Fix.** It looks up every ID. A node of 0.5.0 resolves none, so plain text is posted as written until the nodes are upgraded.

**Cost.** Each row uses two items of a member's rate limit, and nothing is posted while one of the file's ledgers is down. Numeric IDs already had both costs.

**Test.** `testdata/client/import.txtar` of package `cli`.
