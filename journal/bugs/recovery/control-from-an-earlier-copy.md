# A completion copied a control from a ledger that had lost more

**Found by** an independent test of [a restore from copies of different times](../backup/restore-loses-intact-groups.md).

**Symptom.** An escrow cap had been lowered from 1,000 to 10. Two ledgers continued from copies before and after that change, and both ended with 1,000. The repeated change was a duplicate on the later one. Two `accept-loss` commands show it too.

**Cause.** The completion restores a ledger's lost controls from the other ledgers, and took each of them for newer.

**Fix.** Of a ledger whose overlapping loss began earlier, to within about a second, it reads only the actions after that loss. It takes the latest copy last.
The first version skipped such a ledger altogether, and another independent test showed that a suspension from after its loss was then not restored.

**Cost.** One status query of each ledger for each completion.

**Tests.** `TestCompletionTakesNoControlFromAnEarlierCopy`, `TestCompletionTakesAControlThatFollowsAnotherLedgersLoss`.
