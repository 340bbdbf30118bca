# A batch transfers funds to a removed member

**Found by** an independent test of the fixes to batches, on separate processes.

**Symptom.** `acme` is removed, and `Acme` is added. An operator's batch has a deposit and a transfer to `acme`. The deposit is rejected, but the
transfer credits the removed member's account. An operator can withdraw the funds. As a separate call, the transfer is `INVALID_ARGUMENT`.

**Cause.** The deposit makes `acme` an addition instead of a look-up. The registry does not report an addition that matches another
member as removed, so the gateway takes the name for one that only has an account.

**Fix.** The gateway looks up a transfer's payee whose addition the registry has refused, whatever the reason. If that look-up fails, the transfer
gets the deposit's error. No replicated rule changes, so the fix also holds during a rolling upgrade.

**Cost.** One query of the registry for such a batch.

**Test.** `TestRejectedDepositAdmitsNoTransferToARemovedMember`.
