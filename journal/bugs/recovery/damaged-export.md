# An export passed with a damaged day

## Found

A review of the project's own records, confirmed on a cluster: `day export` exited with status 0 although the blocks of
an earlier day were truncated.

## Cause

It compared only `SHA256SUMS` for a day that the directory already had.

## Fix

It verifies every day, copies the later ones all the same, and then fails with the damaged directories. It repairs
nothing, because the damage may be evidence.

## Cost

An export reads all of its days again. `--from` bounds that.

## Tests

`day_export_faults.txtar`.
