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

**Cost.** A direct call of `BindVault` for a used vault needs `is_takeover`.

**Tests.** `TestVaultThatTwoClustersHaveBoundBacksOnlyTheFirst`, `TestNewBindingRefusesTheEventsOfAnotherClustersVault`. They replace an expected failure that asked the second `BindVault` itself to fail.

## A second restore

**Found by** reading the fix above. A second restore of a copy from between the binding and the attestors' start took the first restore's incarnation for another cluster's, and needed `bind --take-over`.

**Fix.** Until an incarnation has started, each new ID keeps the upper 32 bits of the binding's, and the ledger accepts every ID that has them.

**Cost.** Two restores of such a copy take the same ID with a chance of 2^-31, and another cluster's is accepted with one of 2^-32.

**Test.** `TestSecondRestoreOfANewBindingAcceptsItsOwnVault`.

## Within the finality delay

**Found by** reading the same fix. Attestors read only final events, so for 13 minutes on Ethereum the second cluster's voted too. That fenced the first, which then needed `ledger resume`.

**Fix.** The attestor of a new binding casts no vote while the latest block has any incarnation. Once that is final, the ledger refuses or applies it.

**Cost.** One `eth_call` in each step before the first incarnation. A restore of such a copy waits until the earlier incarnation is final.

**Test.** `TestSecondClusterDoesNotFenceAnIncarnationThatIsNotFinal`.

## Still open

If the second cluster's votes are sent before the first one's deciding vote is mined, both start, and the first needs `ledger resume`. Only the contract could order them, and a deployed one cannot change.
Letting the fenced ledger resume by itself was rejected: it cannot tell the refused cluster from a restored one that is about to pay.
