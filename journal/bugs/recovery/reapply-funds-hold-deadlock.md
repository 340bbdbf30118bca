# A hold deadlocked with the withdrawal that it protected

## Found

An independent test of the [funds holds](reapply-funds-spent-first.md).
The first run rejected a withdrawal of 150, applied a later one of 50, and held a debt that was posted between them.
The first withdrawal then needed a transfer, which needed the held debt's cycle. Every run rejected both writes.

## Cause

The rule assumed that a debt posted after a debit cannot fund it. That is false once a later write has spent its funds.

## Fix

With the ledgers resumed, a run that applies no write on a ledger releases its debts of which an undone cycle paid a part.
No funds hold then blocks a leg of `legs.csv`. The release counts as applied, so that the operator repeats the command.

Two other rules were not built. Freeing a debt only after a later debit of its debtor misses another member's later
debit. Never holding a partly paid debt lets cycles spend the funds in the common case, where the hold is enough.

## Cost

One more run. After the release, cycles can pay more of the debt than they did, which is the
[known issue](reapply-funds-spent-first.md#still-open). A run releases early if it precedes the cycles, or if they
still await a write on another ledger. An independent test showed the latter: a withdrawal stayed rejected, as it did before there were holds.
Releasing only if no ledger has a new write has not been tried.

## Test

`TestRunWithoutProgressReleasesDebtsOfUndoneCycles`.

## Later

The loss report and `cluster reapply` [were deleted](../../decisions/continuous-backup.md). A lost group now rebuilds without a rollback of the others.
