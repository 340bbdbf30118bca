# Small wrong answers of the command line

**Found by** two independent tests of the command line.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `--ledger 010` deposited on ledger 8 | The flag library parses with base 0 | A decimal flag type, also for `--limit` | `TestLedgerFlagIsDecimal` |
| An interrupted `obligation watch` or `cycle watch ID` exited 0 | Every watch ignored the interrupt | Only watches without an end do | `TestInterruptedWatchFails` |
| A repeated post printed the posted amount of a changed debt | It printed its request | It adds the present state | `TestAnswersAfterALostReply` |
| An uncertain post gave no advice | It lacked `explainError` | It says that a repetition is safe | The same |
| `cycle list --select recent --limit 0` stopped silently at 10,000 rows | That selection has one page | It asks for `NEWEST_FIRST` | `TestListOfRecentCyclesHasEveryPage` |
| The Python example posted 1.00 for an unquoted `1,250.00` | It ignored surplus cells | It refuses such a row | `TestExampleRefusesASplitAmount` |

**Cost.** A repeated post needs one more read.
