# Retiring a ledger, and removing a gateway or a finder

## Problem

A cluster could only grow. A paused ledger still accepted debts and deposits, and `ledger resume all` opened it again.

## A ledger

| Option | Verdict |
|---|---|
| Remove its nodes | Its history, its statements and its legs of past cycles would go, and the audit and every repeated request need them. Closes, watermarks and revocations would all need a set of ledgers instead of a count |
| A stored setting | The check for funds and the refusal of new ones would not be one atomic step |
| A permanent pause | A restored ledger holds its retention until it is resumed, and the alert for a pause would never end |
| **A flag in the ledger's state, apart from the pause** | Chosen. The price is three idle processes |

The retirement reuses the journal's pause event, so finders and streams need no new kind, and the list of actions tells the two apart by their time.
A check in `addObligation` is not enough: a ledger with workers accepts probed posts on another path, and without a check there it took all 5,000 of a test.

## A gateway or a finder

| Option | Verdict |
|---|---|
| Lower the stored count | Only the last number could go. A replica that replays an earlier revision would also find a node that its file lacks, and stop |
| **A local key that lists the removed nodes** | Chosen. No log changes, a backup keeps it, and a number is never used again, so the old certificate stays refused |
