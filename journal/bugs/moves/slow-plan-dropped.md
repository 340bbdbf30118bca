# A close with 20,000 providers dropped its plan, and left every debt unpaid

**Found by** an independent test at the limits. The preview took about 190 s and showed no unpaid debt. The close made no move, and sealed 20,000 as unpaid.

**Cause.** Each swap scanned every provider. The close then counted the planning as "a minute without a settled move", before it had submitted anything.

**Fix.** Each route has a heap of providers. The minute starts with the first submission, and is checked only after an attempt. The same case now previews in under 1 s and closes in 6 s, on 4 shared cores.
A ledger also lists its providers from a view, instead of between two entries.

**Cost** (from the code, not measured). A heap for each route while a plan is made.

**Tests.** `TestPlanWithManyProviders`, which has no time limit but the test binary's.
