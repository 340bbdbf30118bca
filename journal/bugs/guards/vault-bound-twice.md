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

## Two clusters

Two clusters share only the contract, which learns of a cluster from its attestors. Until they had run, both could bind the vault. The second then took the first one's incarnation for a lost one of its own,
credited every deposit, and resumed by itself.

No check at the binding can see the other cluster, so the vault's order of events decides. A binding that is no takeover, and follows no restore or accepted loss, refuses a report in which another incarnation starts
before its own. The attestors exit on that error, and vote for such a ledger only after they have read every final event. `bind --take-over` lifts the refusal.
An independent test showed that a restore lifted it too, so the ledger now keeps the binding's own ID across a loss (`TestRestoreLetsANewBindingAcceptOnlyItsOwnEarlierIncarnation`).
A compare-and-swap in the contract was rejected: it would not cover deployed vaults.

**Cost.** If both start within the chain's finality delay, the second fences the first once, and the first needs `ledger resume`. A direct call of `BindVault` for a used vault needs `is_takeover`.

**Tests.** `TestVaultThatTwoClustersHaveBoundBacksOnlyTheFirst`, `TestNewBindingRefusesTheEventsOfAnotherClustersVault`. They replace an expected failure that asked the second `BindVault` itself to fail.

## Still open

A second restore of a copy from between the binding and the attestors' start cannot tell the first restore's incarnation from another cluster's, and needs `bind --take-over`.
That is the price of keeping the refusal across a restore. Accepting it would credit deposits twice.
