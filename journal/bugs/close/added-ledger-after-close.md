# After a restore, a ledger that was added after a close blocked every close

## Found

An independent test of the restore tools closed a day, added a ledger and closed the next day, all after the backup.
After the restore both days stayed `BEGUN` for good. Without the second close, the added ledger's payments fell in the
first day.

## Cause

A repeated day waits for its paused ledgers, so it is not fenced, and later covers the added ledger. That happened only
after the resumption, when `cluster reapply` had already given the ledger its writes and its later days.

## Fix

While a day waits, the closer cuts it off on the ledgers beyond its `ledger_count`. Such a ledger accepts no write
before that, as in any other close.

## Rejected

Keeping the day's `ledger_count` would let a cycle of that day use a ledger that its statements lack.

## Cost

The repeated day has an empty statement of the added ledger, which the first one lacked.

## Tests

`TestLedgerAddedAfterRepeatedCloseKeepsItsWritesOutOfThatDay`.
