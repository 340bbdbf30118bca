# The audit continues from a checkpoint

## Problem

Each `cervane audit` read the whole retained history and held every open debt. With 24 million it took 74 s and 7.3 GiB, which extrapolates to
120 GiB at 400 million. A daily audit also read each event seven times. With `--since`, it took each debt as its next event reported it, so it
could not see that a ledger had changed one in between.

## Options

| Option | Verdict |
|---|---|
| A checkpoint for each ledger at its day's cut-off | Cycles and outcomes straddle a cut-off, so the join across ledgers needs state anyway. It also ties the audit to closes. |
| Totals or a hash of the open debts in place of the debts | Small, but the next event of a debt could not be checked against that debt. |
| The auditor's whole state, wherever its streams stopped | Chosen. The auditor already accepts any interleaving of its streams, so a continued audit is an uninterrupted one. |

The accounts, open legs, open cycles, findings and digests are one blob. Three tables outgrow a day and become rows that are read on demand: the open
debts, the applied writes and the finished cycles. The last two expire when no audit would read their events, which is also the earliest time at which
a ledger accepts an ID again.

| Store | Verdict |
|---|---|
| Pebble | Only its `vfs` is linked today. The database brings a C library for Zstandard into every build that has a C compiler. |
| bbolt | One transaction with millions of random keys dirties every page, so memory would follow the whole file. |
| The row store of a replica | Chosen. It has deletions, expiry, filters, checksums and an atomic snapshot. It costs 2.5 bytes of memory for each row. |

The audit thus shares storage code with the replicas, but still no rule. A row that the store lost would make a later event fail, and the count of open
debts is compared with the ledger's.

## Why it hides nothing

- The blob is written by reflection, and a field is left out only by a tag. A hand-written encoding would silently lose the state of each new check. A digest
  of the structures' names and kinds refuses the checkpoint of another build.
- The findings of `Finish`, such as an escrow that is still overdue, are not stored. The next audit finds them again, or finds their end.
- Only an audit that has passed and has read every ledger is stored, so a violation is reported by every later run.
- Every history of the audit's tests, with at least one corruption for each check, is also audited with a checkpoint after each batch and after every third.
  The reports must be equal.

An audit that does not read old events cannot see that they have changed on disk since. `--reread` compares them with the stored digests, and verifies the
retained days again. It has since [become the default](../bugs/audit/audit-passes-unverified.md); the numbers below are without it. The statements of the last verified day, whose digests cover all earlier ones, are compared in every run.

## Numbers

One ledger with 1 million members and 12 million open debts, on four cores of a busy machine, one run each:

| Audit | Duration | CPU time | Peak memory |
|---|---|---|---|
| The first, which also writes the checkpoint | 244 s | 161 s | 6.7 GiB |
| After 100,000 further posts and a close | 27 s | 11 s | 1.1 GiB |

The second still reads every account, for the final state and for two days' statements. The first holds every open debt, as an audit without a checkpoint does.
Open trades are in the blob, so their cost follows their number.
