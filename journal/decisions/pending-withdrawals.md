# Pending withdrawals and deposits in bulk

## Problem

A withdrawal was final at once, and named no beneficiary. A treasury had no list of payouts to make, and no way to return the funds of a failed one
but a deposit, which nothing tied to the withdrawal. A day of 40,000 members needs 139,298 deposits, and no command made more than one.

## Where the funds wait

| Option | Verdict |
|---|---|
| In the member's account, as reserved funds | The finder, the queues, the close's funds and the audit all derive `reserved` from legs. Each would need a second source |
| In a suspense account | A new kind of name in every list, statement and conservation check |
| **With the issuer, as for any withdrawal** | Chosen. Every reader of transfers stays right, and a program of release 0.4.0 sees an ordinary withdrawal and a credit |

The issuer's balance is finite, so deposits could have spent what a voiding must return. Deposits therefore leave the pending total alone.
A member with a pending withdrawal cannot be removed, and its ledger cannot be retired, because the funds could come back.

A member cannot void its own request: the treasury may already have sent the payment.

## A method of its own

The first design added `beneficiary` to `Withdraw`. A gateway of release 0.4.0 drops an unknown field, so during an upgrade it would have made such a
withdrawal final without a trace. `RequestWithdrawal` is refused there.

## Rare events

Each kind of journal record had an encoder, a reader and a renderer. A withdrawal's event is stored as its encoded message instead, in a record that names only
its parties. It costs some tens of bytes more than a packed form, and serves every later kind of rare event.

## The file of deposits

A deposit is read as a debt of the issuer, so it gets the control totals, the checks for subtotals and the retries of `obligation import`.
That import protects itself against a spreadsheet that drops an ID's leading zeros by looking the padded IDs up. No query finds a deposit's ID, and a second
deposit creates money. The first design dropped the zeros at every import, so a row `000777` credited again what `account deposit --request-id 000777` had credited.
Dropping them for every deposit would do the same to IDs that 0.4.0 stored. So the import sets a flag, and the ledger looks up each padding. A single deposit makes a new name a member; in a file, a misspelt name would take real funds, so it needs a flag.
