# A backup paused cycles for its whole transfer

## Found

An independent test with 14 ledgers and 66 MiB. At 40 Mbit/s the pause lasted 14 to 15 s, and at 10 Mbit/s it reached its limit.

## Cause

The pause ends after the first message of every export and one more query. That message had 1 MiB, and the query shared a connection
with the transfer.

## Fix

An export sends its manifest as a message of its own, and the backup's queries have separate connections. The pause at 40 Mbit/s was then
1.2 to 2.2 s in three runs.

Tried without effect on the connections that were reset at 10 Mbit/s: a smaller flow-control window for the transfers.

## Cost

One more connection to each member.

## Tests

`TestExportStartsWithManifestAlone`.
