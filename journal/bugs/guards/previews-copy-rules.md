# Previews disagreed with the writes

**Found by** an independent test of the money rules.

**Symptom.** `--dry-run` passed a file for a retired ledger. A deposit that was rejected by the second operator, or refused as a retired ledger's or another spelling's, still made its misspelt name a member, which blocked the right one as a look-alike.

**Cause.** `checkPosts` and `checkDeposits` had their own, shorter copies of the rules.

**Fix.** They call `checkNewPost`, `checkGuards` and `adoptPaddedID`. A deposit that awaits an approval adds its member only at the approval.

**Cost.** A deposit above the threshold no longer adds a removed member again; `participant add` does.

**Test.** `TestPreviewsApplyTheGuards`, `TestOnlyTheApprovalOfADepositAddsItsMember`.
