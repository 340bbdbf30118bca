# Greek and Cyrillic names in capitals were refused

**Found by** an independent test of [an earlier fix](bug-lookalike-capital-i.md), with ΒΙΟΜΗΧΑΝΙΚΗ ΕΤΑΙΡΕΙΑ.

**Cause.** Such words look Latin, so their iotas counted towards the limit of three look-alikes of I.

**Fix.** Only words with a Latin letter count.

**Cost.** A name with more than three has keys only for all of them as I, all as l, and I at the start of each word. The last reading was
added after an independent test had registered a Cyrillic `Bill Ill`, whose U+04CF now counts as l.

**Left.** Any other reading is missed, as in a Cyrillic `McIll Hall` (`TestKnownIssueEveryReadingOfManyLookalikesOfISharesAKey`). All readings
of n such letters are 2^n keys. One key that equates `i` and `l` would also equate ASCII names such as `Mail` and `Mall`, because the registry
refuses any two names that share a key. A fix needs a second kind of key there, which conflicts only if one name is outside ASCII.

**Found later.** [Compatibility characters](bug-compatibility-lookalikes.md) were not recognised as l.

**Tests.** `TestNameWithManyLookalikesOfIIsRefusedOnlyIfItLooksLatin` and `TestCapitalizedNameWithManyLookalikesOfISharesAKey`.
