# A file of members was accepted although it was cut off

**Found by** an independent test of the clients.

**Symptom.** `bob,0,2` without its last bytes lifted the cap on every ledger, and `carol-tr` became a member.

**Cause.** `participant import` did not enable the check `control-total`.

**Fix.** `LoadMembers` refuses a last row without a line ending if further characters could change its name or controls. Setting `IsImport` would not do: that check requires a ledger in the row, and takes a mandate of `1` for a shifted amount.

**Cost** (from the code, not measured). A whole file that ends in an unquoted name needs a line ending or `--disable-check control-total`. Its other rows apply.

**Test.** `TestMemberFileWithoutALineEndingIsRefusedOnlyIfAmbiguous`.
