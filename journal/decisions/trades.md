# Trades settle payment versus payment

## Problem

A USD/EUR trade could only be posted as two debts. No cycle spans currencies, so they stayed open, and `day close --pay-due` paid the funded side alone.

## Design

**The lower-numbered ledger keeps the whole trade**, in a table of its own. One log then orders both posts, both cancellations and every swap. That ledger grants its
[cash leg](cash-legs.md) only for the next slices of a matched, due trade, after comparing both amounts and both ledgers. The other ledger checks only funds. That suffices,
because neither leg is claimed unless both are locked.

**A trade is no obligation.** Cycles, direct payments, intraday payments and the close read the table of debts, so none can reach a side, and none needs a check.

**Slices.** After k of N slices a side has paid floor(amount x k / N), in 128 bits. N is at most the smaller amount, so every slice pays something on both sides.
One swap takes as many slices as both payers fund, and one is in flight at a time.

**Cancellation.** Either party ends an unmatched trade. A matched one needs both, and a swap in flight finishes first. A request can be revoked: otherwise the other
party could cancel at any later time, whenever the rate had moved against it.

**Who submits.** The gateway that gets the matching post reads both parties' funds and submits at once. One gateway also sweeps each ledger twice a second for trades that
were unfunded, not due or refused, oldest first.

**After a loss** a completed leg marks its trade as matched and its slices as paid. If the trade itself is lost, a used ID keeps the slices, and a repeated post starts after them.
Posts and cancellations wait for the completion, which a cancellation would otherwise contradict.
The slices of a leg that cannot be completed stay pending, because the other ledger has paid them and a new swap would pay them again.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Two flagged obligations, one on each ledger | Each payment path needs a check, present and future. The copy to the second ledger and a cancellation of both are two more distributed protocols. |
| Submitting without reading funds | It saves one read, but an unfunded party would put the other's cash in escrow at every sweep. |
| Found cycles through several currencies | They clear one more point of a day's value, and save no cash. |

## A retired second ledger

The ledger of the second side does not know the trade, so the gateway asks the other ledgers before a retirement. But they did not know of the retirement, and accepted trades that could never settle.

| Option | Verdict |
|---|---|
| The gateway reads the second ledger before each post | A further round trip, a dependency on that ledger, and still a race with the retirement |
| Announce the retirement first, and take that back if it is refused | A gateway's failure leaves a live ledger without trades, and two attempts can undo each other |
| **Tell the lower-numbered ledgers afterwards** | Chosen. The fact is final, so any gateway may repeat it |

The note makes a ledger refuse such posts, and cancel the trades that came between the check and the note. A sweep that finds a due trade with a retired ledger sends it too, which covers a gateway's
failure and a lost note. If the retired ledger itself loses its retirement, the others still refuse trades with it.

## What the audit checks

- **Pending slices without a leg** are the half of a trade that a loss has left unpaid. One accepted loss had excused them for ever. They now fail the audit until their leg is completed. If the audited period begins with such an event, the leg has an hour to appear.
  A trade without any event in the period is not seen.
- **`day verify`** compared only the presence of both sides, because a statement had no second amount. An entry now has `counter_amount`, and each party's two entries must mirror each other.

## Cost

Automatic moves do not fund trades.

A full table of trades, pending withdrawals or approvals answers `OVERLOADED`, unlike that of debts. A final error would use up the ID, which a counterparty or a bank has chosen,
and these writes have no `next_attempt`.

## Measurements

`chaos --seed 11 --rate 100 --trades 1000 --duration 100s --set ledger_count=4` posted 100,000 trades, with cancellations, moves and four closes. 94,495 settled and 5,505 were cancelled,
321 of them after some slices. Every balance equalled both sides of the settled slices, and the audit passed.

`bench trades --duration 20s` adds 2,000 trades/s to the required peak, and times each from its posts. The floor is three commit delays of 250 ms: the post, the lock and the claim.

| Machine | Ledgers | p50/p99 |
|---|---|---|
| 4 shared cores | 4 | 624/864 ms |
| 4 shared cores, saturated | 14 | 1,477/2,572 ms |
| 32 idle cores, six audited runs on b9c4cb87 and ca64ac54 | 14 | 550-553/786-793 ms |

In those six runs the cycles had a p99 of 908 to 918 ms. The longest took 8.5 to 17.1 s, but at most 2.9 s once it was fundable.
