# Greek and Cyrillic names in capitals were refused

**Found by** an independent test of [an earlier fix](bug-lookalike-capital-i.md), with ΒΙΟΜΗΧΑΝΙΚΗ ΕΤΑΙΡΕΙΑ.

**Cause.** Such words look Latin, so their iotas counted towards the limit of three look-alikes of I.

**Fix.** Only words with a Latin letter count.

**Cost.** A name with more than three has keys only for all of them as I, all as l, and I at the start of each word. The last reading was
added after an independent test had registered a Cyrillic `Bill Ill`, whose U+04CF now counts as l.

**Left.** Any other reading is missed, as in a Cyrillic `McIll Hall` (`TestKnownIssueEveryReadingOfManyLookalikesOfISharesAKey`). All readings
of n such letters are 2^n keys. One key that equates `i` and `l` would also equate ASCII names such as `Mail` and `Mall`, because the registry
refuses any two names that share a key. A fix needs a second kind of key there, which conflicts only if one name is outside ASCII.

**Attempts.** The 2^n ASCII readings must share no key with each other, so under the registry's present rule their look-alike needs 2^n keys.

- A key with `l` for every `i` found `McIll Hall`, and equated `Mail` and `Mall`.
- All readings of up to eight letters, and a refusal beyond that, found it too. It refused `ΒΙΟΜΗΧΑΝΙΚΗ ΚΑΙ ΤΕΧΝΙΚΗ ΚΑΙ ΚΤΗΜΑΤΙΚΗ ΕΤΑΙΡΕΙΑ ΙΚΕ`,
  and a name of 125 bytes took 258 keys and 146 ms, instead of 6 and under 1 ms (one run).
- A prototype of the second kind of key works. A name with over three of `i` and `l` stores a class key with `l` for each, and a name
  with too many readings also stores a wildcard key. `findMember` looks up each kind by the other. It refused `McIll Hall` and its
  look-alike in either order, and admitted `Mill Hail` and `Mill Hall`. It is not merged: it misses members that were stored without
  the class key. It still needs an update of the ASCII members' keys, a version condition in the registry, and the same comparison in
  pending removals, `reapply` and the file reader.

**Found later.** [Compatibility characters](bug-compatibility-lookalikes.md) were not recognised as l.

**Tests.** `TestNameWithManyLookalikesOfIIsRefusedOnlyIfItLooksLatin` and `TestCapitalizedNameWithManyLookalikesOfISharesAKey`.
