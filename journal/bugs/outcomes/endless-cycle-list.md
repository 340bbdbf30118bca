# A list of cycles never ended while cycles finished

**Found by** a reading of the code, and shown by an independent test of paging.

**Symptom.** A list with a final status always had another page if one page of cycles finished between two pages. So had the list
of all cycles, if over 64 MiB of outcomes did.

**Cause.** Both read the outcomes up to the shard's present cursor, anew for each page.

**Fix.** A list of outcomes ends at the cursor of its first page. The list of all cycles goes in steps: each lists at least one
cycle in flight, and then reads the outcomes up to that moment's cursor, on as many pages as that takes.

**Cost.** A list of outcomes lacks those that follow its first page; `StreamCycles` has them.

**Tests.** `list_end_test.go` in `internal/settlement/coordinator`.
