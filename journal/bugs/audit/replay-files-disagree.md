# A replay's balances were one minor unit below its legs

**Symptom.** In one of five fault runs with vanishing participants, `balances.csv` was 0.01 below what `legs.csv` implies. The audit passed.

**Cause.** A cluster with a vanished participant is never still: the finder probes it with a cycle of one minor unit, whose first attempt
locks the other payer's leg for a few milliseconds. The audit reads the outcomes, then the accounts, then the last events, and does not
compare an account that changed in between. The replay wrote the accounts as read. Repeating that read until it met such a lock
gave a balance of 9.99 for 10.00, a REFUNDED leg without a row in `cycles.csv`, and a passed audit.

Two earlier attempts to show this failed. A probe that begins before the outcomes are read is awaited, and a poll for the lock
returns after its refund.

| Option | Verdict |
|---|---|
| Take the balances from the audit's own accounts, at the cursor of the legs | Done. Balances and legs then agree under any traffic, but a late cycle can still lack its outcome or end LOCKED. |
| Buffer the rows, and cut all files at the status that showed quiescence | Rejected. An outcome has no ledger cursor, and the report's counts would differ from the files. |
| Pause the ledgers with a lease, and wait for quiescence again | Done, for a replay with agents. No cycle follows the cut. |

**Tests.** `TestFilesAgreeAlthoughTheFinderProbesAVanishedParticipant`, `TestAccountsAdvanceToTheLastBatch`.
