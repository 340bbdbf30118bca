# A statement from an export omitted the period's last days

## Found

An independent test of the close of day removed a day from an export. A statement that ended on that day had the closing
balance of the day before, and exit status 0.

## Cause

Only the selected days were asked for their predecessors.

## Fix

`day statement --archive` and `day unpaid` also ask the first exported day after the period, and fail if its predecessor
is missing and may be in the period.

## Cost

One more index is read.

## Tests

`day_export_faults.txtar`.
