# Look-alikes of names with a capital I became members

**Found by** an independent test of permissions, tokens and limits.

**Symptom.** `IBM` in Cyrillic letters was accepted beside `IBM`.

**Cause.** UTS #39 spells every look-alike of a capital I as `l`, and the only key of an ASCII name has `i`.

**Fix.** A name outside ASCII gets a further key, in which those characters are `i`.

That first fix missed a name that uses them both for `I` and for `l`, because `i` and `l` stay distinct in ASCII. Such a name now gets
a key for each reading of those characters in its Latin-looking words. Each one doubles the keys, so a new name with more than three is refused.
Counting them in all words was rejected: it refuses ordinary Ukrainian and Arabic names.

**Cost.** After the upgrade, the first gateway gives the stored members their new keys. New names wait for that, which needs
every ledger once.

**Tests.** `TestLookalikesOfCapitalIShareAKey`, `TestLookalikeOfBothCapitalIAndSmallLSharesAKey` and
`TestNameWithManyLookalikesOfIIsRefusedOnlyIfItLooksLatin`.
