# Greek and Cyrillic names in capitals were refused

**Found by** an independent test of [an earlier fix](bug-lookalike-capital-i.md), with ΒΙΟΜΗΧΑΝΙΚΗ ΕΤΑΙΡΕΙΑ.

**Cause.** Such words look Latin, so their iotas counted towards the limit of three look-alikes of I.

**Fix.** Only words with a Latin letter count.

**Cost.** A name with more than three has keys only for all of them as I, and all as l.

**Left.** U+2160, U+1D5A8 and U+FF29 become I before the look-up, so they are not recognised as l.

**Test.** `TestNameWithManyLookalikesOfIIsRefusedOnlyIfItLooksLatin`.
