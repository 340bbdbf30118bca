# A cut-off in the middle of a log entry misplaced the writes after it

## Found

An independent test of the close of day posted debts during closes: some with the cut-off's cursor were in no list of
unpaid debts. After `cluster reapply`, deposits with that cursor were in the next day.

## Cause

A cut-off is a cursor, and so covers its whole entry. But the ledger counted the posts, and journaled the request, at
the command's position in that entry.

## Fix

The statements also count the posts that the journal has at the cut-off's cursor, and the loss report lists a cut-off
after the other writes of its entry. Neither changes a replicated rule, so both also hold for entries of version 3.

The audit had passed these statements. It now derives the unpaid amount of each debt that its events post, and compares
that too (`TestAuditComparesUnpaidDebtsWithEvents`). `day verify` has no events, and cannot.

## Cost

None. Days that are already closed keep their statements.

## Tests

`TestDebtPostedInEntryOfCutOffIsUnpaid` and `TestLostCutOffFollowsWritesOfItsEntry`.

## Follow-up

An independent test found that the audit then failed a day that 0.3.0 had closed, which cannot be corrected. An index
now has `has_exact_unpaid`, and the audit compares the unpaid debts only of such a day.
