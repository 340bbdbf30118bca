# The transfer that funds a paid withdrawal consumed its ID

**Found** by an independent test of accepted losses and restores.

After a restore, the transfer got a final `INSUFFICIENT_FUNDS`, and the deposit that would fund it `PAYMENTS_SUSPENDED`. The paid withdrawal could not be recorded.

**Cause.** `admitFundingPayment` acted only for waiting legs.

**Fix.** It also decides on this transfer, so the rejection is retryable and the payer can receive funds.

**Cost** (from the code, not measured). None is expected, because it applies only while a lost leg waits.

**Test.** `TestTransferThatFundsAPaidWithdrawalKeepsItsID`.
