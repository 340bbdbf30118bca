# A retry after `cluster reapply` conflicted, or wrote off a settled part

## Found

A review of the project's own records showed that the retry of a cancellation or a payment in full got `ID_CONFLICT` if
an undone cycle had preceded it. An independent test then retried a second cancellation of such a debt: it applied, and
wrote off the 60 of 100 that the cycle had settled.

## Cause

The report gives those writes their first amounts, so the ledger stored the digest of another command. It dropped a
second cancellation, whose ID then stayed unused.

## Fix

A rewritten command carries the client's as `Reapplication.original`, and the ledger stores that one's digest. A second
cancellation is sent with `has_no_effect`, and only uses up its ID.

## Cost

A replicated rule of version 4, which `cluster reapply` now requires of the restored ledgers. A report that 0.3.0 wrote
lacks the fields.

## Tests

`TestRetryOfRewrittenWriteIsDuplicate`.
