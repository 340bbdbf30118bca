# A restore undid local settings silently

## Found

A review of the code: a `participant_rate_limit` that was set after the backup was in no report.

## Cause

The loss report listed only the settings that the groups store.

## Fix

`loss.json` also has `local_settings`, and `cluster reapply` lists those that differ.

## Cost

None.

## Tests

`TestReapplyListsLocalSettingThatRestoreHasUndone`.
