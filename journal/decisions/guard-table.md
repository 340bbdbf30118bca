# One table of guards

**Problem.** Each handler of a ledger called its own choice of checks: retirement, the suspension after a restore or a loss, the approval threshold and the
permission `funds`. A missing call failed no test. Independent tests found [a dozen such holes](../bugs/guards/), and the two previews had shorter copies of the same checks.

| Option | Verdict |
|---|---|
| Add the missing calls | The next command would miss one again |
| Move every check in front of the dispatch | A repetition must get its first result, so a guard may run only once the ID is known to be unused |
| A table of functions | The handlers refer back to the table, which Go refuses as a cycle of initialization |
| **A table of cells, which `applyOnce` and the previews apply** | Chosen |

A cell is `guarded` or `exempt`, and the zero value is neither. One test fails for a kind of command without a row. Another sends a write of each guarded kind to a retired
ledger, a restored one, one with a threshold, and without `funds`, and compares each answer with its cell. That covers the posts of debts and trades, which have IDs of their own
and do not pass `applyOnce`.

The order of the checks decides the wording of stored results, so it is that of version 7: the vault's and the withdrawals' rules, the retirement, and the recovery.
The stored data of version 7 and the rolling upgrade compare it with the released binary.

A gateway adds what one ledger cannot know (`approval_check.go`): another ledger's threshold, its vault, and the members.

**Cost.** A post on a ledger without pending approvals does one more comparison. While approvals are pending, each post of an operator costs one more hash.
