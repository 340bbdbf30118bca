# Greek and Cyrillic names in capitals were refused

**Found by** an independent test of [an earlier fix](bug-lookalike-capital-i.md), with ΒΙΟΜΗΧΑΝΙΚΗ ΕΤΑΙΡΕΙΑ.

**Cause.** Such words look Latin, so their iotas counted towards the limit of three look-alikes of I.

**Fix.** Only words with a Latin letter count.

**Cost.** A name with more than three has keys only for all of them as I, all as l, and I at the start of each word. The last reading was
added after an independent test had registered a Cyrillic `Bill Ill`, whose U+04CF now counts as l.

**Found later.** [Compatibility characters](bug-compatibility-lookalikes.md) were not recognised as l.

**Tests.** `TestNameWithManyLookalikesOfIIsRefusedOnlyIfItLooksLatin` and `TestCapitalizedNameWithManyLookalikesOfISharesAKey`.
