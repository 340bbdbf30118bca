# One form of leg for moves and trades

## Problem

A leg paid obligations, and every leg of a swap had one amount. A [move](moves.md) pays no obligation, and the two legs of a [trade](trades.md) have different
amounts. Both must keep the five promises, and ordinary cycles must not get slower.

## Design

A **cash leg** has one allocation, whose `LegPurpose` replaces the obligation's ID. The purpose does what obligations do for another leg: the ledger checks it
before the grant, and applies the claim or the refund to it. Reservation, escrow, the guard, relays, outcomes, markers and the completion of lost legs are unchanged.

**The flat encodings did not change.** They store the purpose as an ID that starts with the byte 1, which no obligation's ID may contain. So commands, the shard's
records, the journal, its columnar form and the digest of a submission carry it as they are. Four functions convert at the border of the public messages.
In memory a cash leg is one with allocation text and no parts, so `swaps.Leg` stays at 80 bytes. An ordinary leg pays for that test at each transition.

**Each ledger's terms have the amount of its own leg.** A trade has one leg on each of two ledgers, and no rule compares the terms of different ledgers. The driver
sets the amount in each command. Each purpose also has the other leg's amount, so one surviving leg describes the whole swap. That gives `Cycle.amount` from either ledger,
lets the audit join the legs, and lets `complete-legs` rebuild a leg that both its ledger and the shard have lost.

**Gateways plan and submit** these swaps as clients' submissions, which already have outcomes without a shard. A lease on a ledger selects one gateway for each job.
The ledgers check consent, limits and slices, so a second planner costs refusals and no promise.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| An amount in each leg, with equal terms everywhere | The journal derives a leg's last allocation from the terms' amount, and every reader of `LegEvent` computes cash from it. All of them would change, members' programs included. |
| A new field in the flat leg | Five encodings and the columnar codec get a case that the hot path must skip. |
| A leg without allocations, recognised by its submission ID | That already means a pair leg, and nothing would say who is the provider or which slices are paid. |
| Posting debts for a move, and settling them as a cycle | They would be open for cycles and the close between the steps, and appear in positions and statements. |
| Planning in the finder | It has balances and debts, but a close cannot drive it in rounds, and a cluster may have no finder. |
