# Look-alikes of names with a capital I became members

**Found by** an independent test of permissions, tokens and limits.

**Symptom.** `IBM` in Cyrillic letters was accepted beside `IBM`.

**Cause.** UTS #39 spells every look-alike of a capital I as `l`, and the only key of an ASCII name has `i`.

**Fix.** A name outside ASCII gets a further key, in which those characters are `i`. A name that uses them both for `I` and
for `l` still passes, because `i` and `l` stay distinct in ASCII.

**Cost.** After the upgrade, the first gateway gives the stored members their new keys. New names wait for that, which needs
every ledger once.

**Tests.** `TestLookalikesOfCapitalIShareAKey`.
