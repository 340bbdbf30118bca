# `cluster reapply` used a changed `legs.csv`

## Found

An independent test of the [funds holds](reapply-funds-spent-first.md).
A spreadsheet saved `000123` as `123`. The command held that debt, whose cycle funded the rejected withdrawal.

## Cause

Only the file's header and amounts were validated.

## Fix

`loss.json` has the file's SHA-256. A run that needs the file refuses another digest, and applies nothing.

## Cost

A harmless change is refused too. A report of an earlier release has no digest, and gets only the previous checks.

## Test

`TestReapplyRefusesAChangedLegsFile`.
