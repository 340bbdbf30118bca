# Greek and Cyrillic names in capitals were refused

**Found by** an independent test of [an earlier fix](lookalike-capital-i.md), with ΒΙΟΜΗΧΑΝΙΚΗ ΕΤΑΙΡΕΙΑ.

**Cause.** Such words look Latin, so their iotas counted towards the limit of three look-alikes of I.

**Fix.** Only words with a Latin letter count.

**A regression.** A name with more than three had keys only for all of them as I, all as l, and I at the start of each word. The last reading was
added after an independent test had registered a Cyrillic `Bill Ill`, whose U+04CF now counts as l. Any other reading was missed, as in a
Cyrillic `McIll Hall`.

**Its fix.** Such a name has one more key, with a wildcard for each of those letters. `swap.WildcardIndex` finds the keys that have a common
reading, for the registry from version 6, its pending removals, a batch's order, `reapply` and the file reader. The registry derives the index from the stored
keys, so ASCII members need no new key. The others get theirs from the gateways' import, which `lookalikeRulesVersion` 6 repeats.

**Cost.** The index holds a second copy of each key with over three of `i` and `l`. After the upgrade, new names wait for the import.
Look-alikes that are both members before version 6 stay members.

**Failed attempts.** The 2^n ASCII readings must share no key with each other, so with equal keys alone their look-alike needs 2^n of them.

- A key with `l` for every `i` found `McIll Hall`, and equated `Mail` and `Mall`.
- All readings of up to eight letters, and a refusal beyond that, found it too. It refused `ΒΙΟΜΗΧΑΝΙΚΗ ΚΑΙ ΤΕΧΝΙΚΗ ΚΑΙ ΚΤΗΜΑΤΙΚΗ ΕΤΑΙΡΕΙΑ ΙΚΕ`,
  and a name of 125 bytes took 258 keys and 146 ms, instead of 6 and under 1 ms (one run).
- A stored class key with `l` for every `i`, which conflicted only with a name of too many readings, refused `McIll Hall` and admitted
  `Mill Hail` beside `Mill Hall`. It missed the members that were stored without that key.

**Found later.** [Compatibility characters](compatibility-lookalikes.md) were not recognised as l.

**Tests.** `TestNameWithManyLookalikesOfIIsRefusedOnlyIfItLooksLatin`, `TestCapitalizedNameWithManyLookalikesOfISharesAKey`,
`TestEveryReadingOfManyLookalikesOfISharesAKey`, `TestWildcardsEquateNoASCIILetters`, `TestWildcardKeysMatchFromVersion6` and
`TestMembersOfVersion5AreComparedThroughWildcards`.
