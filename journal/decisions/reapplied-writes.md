# Repeating the writes that a restore undoes

## Problem

The restore guide told the operator to repeat the rows of `writes.csv` by hand. The file listed events, not writes: a
payment of 400 was a `transfer` and a `pay`, so the debt of 1,000 stayed open and its creditor received 1,400. The guard
against spreadsheet formulas changed an ID that starts with `-`. Members were not listed. And the journal had no request
ID for an amendment, a cancellation, a hold or an account's settings, so a member's retry could undo a later change.

## Where the writes come from

| Option | Verdict |
|---|---|
| Derive a request from each event | Needs code for each kind, and loses the IDs. Kept only for entries of version 2. |
| Read the Raft log | It is truncated at each snapshot. |
| A new kind of journal record | A rolling upgrade restarts ledgers first, and older gateways and finders take an unknown kind for damage. |
| **The accepted command, at the end of an actor record** | Older readers skip it. `applyOnce` adds it, so a new kind of command needs no code. |

Posts, the hot path, get no such record: their event has every field. The registry has no journal, so the report
compares its members with the backup's.

## Where they go

The public API would need a request for each kind, and would name the operator in every event, which also lifts the rules
for suspended and disputed debts. The admin therefore sends the stored commands to the ledger itself.

A ledger's rejection is final for its ID, and a withdrawal that a lost cycle had funded is rejected until the finder has
settled that cycle again. So the writes first run on a copy of the ledger, and only those that it accepts are sent. The
same run is the dry run. A model of balances would have been cheaper, but a second implementation of the rules.

## Wrong guesses

- "The same commands in the same order give the same state." Not without the cycles between them. A cancellation after a
  cycle had settled 300 of 500 would write off all 500, and a payment in full would pay 500 and not 200. Both now get
  their first amounts under their own IDs; the member's retry gets `ID_CONFLICT` and changes nothing.
- "A rejected write can be skipped." The cancellation that followed a rejected payment wrote off that payment too. Later
  writes of the same obligation now wait with it.
- "Add the missing ledgers first." An added ledger inherits the controls of that moment, so it has to follow the others.

## Measurements

One run on a 32-core machine at a load average of about 30, with 4 ledgers of one replica and the standard commit delays.
The loss was 500,000 posts and 12,001 members, in 78 MB of files.

| Step | Seconds |
|---|---|
| List the loss | 3.6 |
| Dry run | 2.2 |
| Reapply, which waits for each batch of 2,000 writes to commit | 19.9 |

## The matrix

`write_rows_test.go` has one row for each kind of write and control, and `write_matrix_test.go` runs every row through a
restore, a backup, growth, a failover and expired history. The list of kinds comes from the protobuf descriptors, so a new
method, command or control fails `TestMatrixHasEveryKindOfWrite` until it has a row or a stated reason.
