# A refund changes its cycle ID

**Found by** a record of clients' requests while a shard failed.

**Cause.** The shard logs a second attempt and fails before it has cancelled the first. A payer that locks its own legs then completes the first, which is refunded at its timeout.
A gateway reports that attempt's cycle ID, and the returning shard reported its second attempt's. The status and the funds were right.

**Fix.** A derived `REFUNDED` describes the attempt that was locked, and the shard logs that attempt's hashlock. The second change alone failed, because the shard's own cancellations
put its later attempt on the ledgers before it derives the outcome.

**Test.** `TestRefundKeepsTheCycleIDOfASupersededAttemptThatWasLocked`.
