# An `admin` token without `read` got balances

**Found by** an independent test of the tokens.

**Symptom.** `participant add` printed an existing member's balances. `participant suspend` failed with that token.

**Cause.** `ConfigureParticipant` returned whole accounts, and the command checked the name with queries that need `read`. The refusals of `RemoveMember` and `RetireLedger` named balances too.

**Fix.** Without `read`, the answer has no accounts, and neither refusal names an amount. `admin` may list the members. Accounts with a zero balance were rejected, because that is a wrong answer.
A token with `funds` still gets the account of its write, as it could find that balance by withdrawals anyway.

**Cost** (from the code, not measured). A program that reads those answers needs `read` in its token.

**Test.** `TestAdminTokenWithoutReadGetsNoBalance`.

## The totals of a close

An independent test of this fix noticed that `CloseDay`, which may be repeated for any date, gave such a token the day's totals. They now need `read`, and `day close` says so.
