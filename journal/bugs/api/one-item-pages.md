# Lists had one item a page after a large entry

**Found by** an independent test of the API's limits, on release 0.3.0.

**Symptom.** After 10,000 cancellations in one batch, `ListObligations` and `ListOperatorActions` returned one item a page, and decoded
the whole entry for each.

**Cause.** Reading a batch of 4 MiB spent the page's whole budget.

**Fix.** One batch costs at most half of the budget. Testing the budget only between batches was not built: a filter that matches
nothing would then render a whole batch for one page.

**Cost.** A page may read two large batches instead of one.

**Test.** `TestListAfterALargeEntryHasFullPages`.
