# A day with a large archive index never closed

## Found

An independent test at the documented limits made 1,700,000 payments with the longest names. The day stayed FENCED and
blocked every later one. Every 15 s a gateway stored all of its blocks again, and failed with `BATCH_TOO_LARGE`.

## Cause

The index was one record, and so one command of at most 8 MiB. `GetArchiveBlock` also returned it as one message, which
the SDK refuses above 4 MiB. The closer retried every error.

## Fix

The index keeps its bytes and its digest, and is stored in records of 4 MiB, which `DaySeal.index_parts` lists.
`GetArchiveBlock` takes an offset, and the SDK reads 2 MiB at a time. A close has no state of its own, so one that was
stuck continues as soon as a new gateway runs. After an error that is not retryable, a gateway logs and counts it, and
does not build those statements again until it restarts.

## Rejected

A two-level index would have changed the format of exports, and their signatures.

## Cost

Two new fields in the API and one in the seal. A gateway of 0.3.0 gets an error for an index above 4 MiB that a newer
one has stored. The blocks of earlier failed attempts stay in the archive stream.

## Tests

`TestDayWithIndexAboveCommandLimitCloses`, `TestClientReadsIndexAboveMessageLimits` and
`TestStatementsAreBuiltAgainOnlyAfterRetryableError`.
