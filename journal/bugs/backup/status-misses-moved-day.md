# The status was 0 although a moved day was damaged

**Found by** an independent test of the backup's checks.

**Symptom.** After the loss of one object of a moved day, `backup status` exited with 0, while `backup verify` and `day statement` failed.

**Cause.** The status read only the first index part of each ledger's first and last moved day.

**Fix.** It compares every record of every moved day with its seal, with the code of `backup verify`. A listing would be cheaper, but misses a changed content.

**Cost.** Each status, and `backup copy-days`, downloads all moved days through `archive-1`. The time of that was not measured at full size. The alert rules use the gauges, which read nothing.

**Test.** `TestCheckOfMovedDaysReadsEachRecord`.
