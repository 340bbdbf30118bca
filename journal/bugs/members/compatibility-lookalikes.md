# A Roman numeral passed as a look-alike of l

**Found by** an independent test of [an earlier fix](capital-names-refused.md).

**Symptom.** `Apple` with U+2160, U+1D5A8 or U+FF29 for its l became a second member.

**Cause.** NFKD turned those characters into the ASCII letter I before the confusables were looked up. Any compatibility character that
resembles another letter than it decomposes to escaped likewise, such as a mathematical 0 for O.

**Fix.** A name also has the keys of its NFD form. Its look-alikes of I count towards the limit of three only in words with an ASCII letter,
so Roman numerals and names in full width stay valid. Stored members get the new keys at the first start.

**Cost.** A name has up to 20 keys instead of 11, so one request to the registry holds 3,000 names instead of 5,000. A name with more than three
such characters in words without an ASCII letter has keys only for [three readings](capital-names-refused.md).

**Tests.** `TestCompatibilityCharacterSharesAKeyWithItsConfusable` and `TestOrdinaryNameWithCompatibilityCharactersIsValidAndDistinct`.
