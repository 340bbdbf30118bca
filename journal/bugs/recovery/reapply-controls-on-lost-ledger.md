# A suspension for all ledgers was not repeated on the lost ledger

**Found by** a review of the fix for [inherited controls](reapply-inherited-controls.md).

**Symptom.** After `cluster reapply`, a member that had been suspended on all ledgers since the backup could pay on the lost one. Caps and mandates
were missing too, and a client's retry of such a change applied there again.

**Cause.** Each ledger got only its own file, although the other files have the same request with its `ledger_count`.

**Fix.** An unread ledger gets those requests after its own file, under their IDs. It may have a part of its file, so a control that this part
changes later for all ledgers is left out. The order of a change for that ledger alone is unknown, and the stricter value stays.

Ordering the files' lines by their times failed: the clocks of two ledgers differ by seconds.

**Cost.** With an unread ledger, the command reads each file once more and holds its changes of controls in memory. A change that had failed on
the lost ledger is completed there.

**Test.** `TestReapplyRepeatsControlsForAllLedgersOnAnUnreadLedger`.
