# With approvals, one vault was bound to two ledgers

**Found by** an independent test of the vault.

**Symptom.** Both bindings were requested, and then both approved. A deposit of 100.00 was credited twice.

**Cause.** The gateway compared a binding with the other ledgers only at its request, and only with the bindings that had applied.

**Fix.** It also compares with their pending bindings, and compares again at the approval.

**Simultaneous calls.** The check was a read before a write, so two calls within one round trip both passed it. A call now reads its ledger's cursor, sends `fence_vault` to the other ledgers, and only then checks them.
A ledger refuses a binding whose cursor precedes its last fence, with a retryable error. So one of two calls is fenced, or finds the other's binding. Both can be fenced, and the retries' jitter then decides.
A claim on ledger 1 was rejected: that of a failed call would bar the vault, and a timeout would let its late write through.

**Cost.** A binding needs a commit on every ledger.

**Tests.** `TestVaultWhoseBindingIsPendingBacksNoOtherLedger`, `TestSimultaneousBindingsOfOneVaultBackOneLedger`.

## Still open

Two clusters share only the contract, which learns of a cluster from its attestors. Until they have run, both can bind the vault: `TestKnownIssueVaultBacksOnlyOneCluster`.
