# A pending deposit conflicted with its own repetition

**Found by** an independent test of the clients.

**Symptom.** `account import` and `account deposit` of one deposit gave `ID_CONFLICT` while it awaited its approval, and a duplicate afterwards.

**Cause.** The digest of a pending write included `ignores_leading_zeros`, which that of an applied one lacks.

**Fix.** Version 8 clears it in both.

**Cost** (from the code, not measured). Nothing measurable: one assignment.

**Test.** `TestPendingDepositIsRepeatedWithAndWithoutIgnoresLeadingZeros`.
