# With approvals, one vault was bound to two ledgers

**Found by** an independent test of the vault.

**Symptom.** Both bindings were requested, and then both approved. A deposit of 100.00 was credited twice.

**Cause.** The gateway compared a binding with the other ledgers only at its request, and only with the bindings that had applied.

**Fix.** It also compares with their pending bindings, and compares again at the approval.

**Left.** The check is a read before a write, so two `bind` calls within one round trip can both pass it. A claim on ledger 1 would close that, but a claim of a binding that is then rejected would bar the vault for good.

**Test.** `TestVaultWhoseBindingIsPendingBacksNoOtherLedger`.
