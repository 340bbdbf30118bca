# A loss report omitted the writes of a ledger that was slow to read

## Found

An independent test of the restore tools, over a link of 10 Mbit/s. The report listed none of 125,002 confirmed writes, and
named each ledger as unread with `context canceled`. One very large batch did the same on a fast link.

## Cause

A group counted as lost after 3 s without a whole record. That time included the record's transfer and its processing. The
reads of the shards' outcomes and of the registry had the same timer.

## Fix

A read has no timeout. Queries on separate connections decide whether its group is lost: the first must be answered within 5 s and
the ledger's commit delay, and each later one within a minute. The report gives that cause.

## Cost

A lost group delays the report by 5 s instead of 3 s, and one that fails during its read by a minute.

## Tests

`TestLossReportWaitsForSlowReadOfLedgerThatAnswers`. The original case passes at 10 and at 4 Mbit/s.
