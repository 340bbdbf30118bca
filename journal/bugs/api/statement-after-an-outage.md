# After an outage, a past period's statement was refused as invalid

**Found by** an independent check of a record.

**Symptom.** Just after a ledger's pause of 12 s, 5 of 12 statements whose period had ended got the final error "the period has not ended".

**Cause.** The gateway compared the period's end only with the time of the ledger's last entry.

**Fix.** The end must be ahead of the gateway's clock too. Otherwise the call waits for the ledger's next entry.

**Cost.** A gateway whose clock is ahead answers a future period with `UNAVAILABLE` after 30 s, instead of `INVALID_ARGUMENT` at once.

**Test.** The case "ledger was stopped" of `TestStatementHasNoEntryWhoseObligationExpiresDuringTheRead`.
