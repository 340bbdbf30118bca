# Two tests raced with the cluster

**Found by** test runs on a busy machine, once each.

**`TestEscrowedLegIsNotShownAsUnreserved`** found no refunded escrow. Its set-up had locked a leg of the cycle's first attempt, which the
shard always cancels if a payer locks for itself. It now locks a later attempt.

**`TestRestoreDatesNoCycleAfterACutOffThatALedgerLacks`** had its cycle refused with `DEADLINE_EXCEEDED`. In its backup one ledger has
fenced a day that the other lacks, and refuses that day's legs until the gateways have repeated the cut-off. That race is inferred from
the refusal, and did not repeat. The test now waits for the shard's next business date.

**Cost.** None. No assertion has changed.
