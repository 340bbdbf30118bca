# `--already-paid` through a gateway of 0.5.0 ordered a second payout

**Found by** a second reader of the changes, and shown with the released binary.

**Cause.** That gateway drops the field that it does not know, so the request became an ordinary pending withdrawal.

**Fix.** The command first requires `first_version8_cursor` in the ledger's status. No gateway of 0.5.0 runs once that is set. A program that sets `is_already_paid` must make the same check.

**Cost** (from the code, not measured). One status query, and the option is refused until `cluster finish-upgrade`.

**Test.** `TestRollingUpgradeFromThePreviousRelease`.
