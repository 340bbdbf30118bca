# An import with `--disable-check id-format` dropped a deposit

**Found by** an independent test of imports.

**Symptom.** The deposits `7` and `007` were refused, with the advice to pass that flag. With it, they passed `--expect-total`, and only one was made.

**Cause.** The flag separated them in the file, but the ledger always takes them for one.

**Fix.** The reader does too, and does not offer the flag. `account deposit` makes such a deposit.

**Cost.** Nothing measurable: the same comparison runs without the flag.

**Test.** `TestSpellingsOfOneIDAreNeverTwoDeposits`.
