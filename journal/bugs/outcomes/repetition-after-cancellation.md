# A repeated command for a cancelled debt answered INVALID_AMOUNT

**Found by** an independent test of the clients.

**Symptom.** After a debt was cancelled in full, a repeated `obligation cancel`, `amend`, `hold` or `release` with `--request-id` and
without `--ledger` failed with `obligations[0]: amount=0` instead of giving its stored verdict. `pay` takes the same path.

**Cause.** To learn whether the debtor has used the ID on another ledger, the command checks a post of it on each. That post had the
debt's present amount, which a cancellation lowers to 0.

**Fix.** The post has one minor unit. Any valid amount meets a used ID, as a duplicate or as a conflict.

**Cost.** None.

**Test.** `testdata/client/repeat_after_cancellation.txtar` in `internal/operator/cli`.
