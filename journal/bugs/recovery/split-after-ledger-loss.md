# A ledger's accepted loss split a cycle between two intact ledgers

**Found by** an independent test of the protocol, on real processes.

**Symptom.** After `cluster accept-loss` on a ledger, an open cycle could split between two intact ledgers while its shard was down, or be
called `REFUSED` despite its claims.

**Causes.** The ledger had lost the first claim, which only one of the others had received. Its watermark then passed the lost interval,
and the other refunded. A gateway took the lost leg for one that was never locked, wrote a marker there, and ranked it above claims.

**Fix.** From version 5 on, a relay carries the loss times of both ledgers. The guard refunds no swap that may precede one, so an inquiry
finds the secret, also for a ledger that was rolled back to its escrow. If no ledger has it, a participant or a shard still may. So each
ledger takes no such claim from the final timeout on, and the escrows are refunded once all have said so.

A gateway writes no first marker on that ledger unless it has read every ledger of the cycle and found no attempt. A refusal needs a
marker or an unlocked leg on an intact ledger, or every leg released. A claim excludes it.

**Not kept.** Holding the watermark back needs no stored state, but would hold the refunds of all later cycles too.

**Cost.** Two fields in a relay, and one for each peer in a snapshot. An unclaimed swap from before the loss is refunded after its final
timeout, and needs all its ledgers. For 10 minutes after the loss, timeouts of that ledger's cycles take an inquiry, 3 to 5 s, and a gateway
without the shard refuses them later.

**What is left.** The lost leg stayed lost. Since version 7, `accept-loss` [completes it](../../decisions/completion-of-lost-legs.md).

**Tests.** `lost_data_test.go` in `internal/settlement/ledger`, `swap`, `outcome` and `driver`.

## The shard's cancellations

From reading: a shard that got `EXPIRED` from every ledger cancelled without the fence, so a participant's claim with a lost claim's secret
could race with those cancellations. The answer `EXPIRED` now tells whether the ledger may have lost a claim, and the shard leaves such a swap
to the inquiries (`TestShardCancelsNoEscrowAfterALostFirstClaim`).
