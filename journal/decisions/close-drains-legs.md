# A paying cut-off waits for the ledger's open legs

## Problem

The close paid only the free part of each debt. A leg that was open at the cut-off and then ended unpaid left its debts in the final statement, beside the funds for them.
An independent test killed every node during a value date, and got 60,111 of 120,000 amply funded debts reported as unpaid. A leg that is claimed late has the same effect on its payee,
which closes the day with the receipt and an unpaid debt.

The aim is a property that a reader of the statements can check: no account has both a closing balance and an unpaid debt that the close could pay.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Pay again after the fence, as payments of the closed day | The next day runs meanwhile. Its cycles take the released debts at once, and a withdrawal the funds, so both would have to be frozen. It also breaks the documented rule that a payment belongs to the day of its cursor. |
| Mark the parts in flight in the statement | A weaker promise. |
| Refuse new legs until the open ones have ended | A leg in doubt lasts as long as another ledger's outage, and would stop all netting on its healthy ledgers. |
| Let the shards hold admission | It stops every currency, needs each shard to answer, and the ledger must still check for itself. |
| **A bounded drain on each ledger** | Chosen. |

## Design

- A request for the cut-off that finds a granted leg starts a drain. The ledger stores the request, and cuts off by itself in the first entry without such a leg that leaves nothing to pay.
- New legs get `CONTENTION` meanwhile. So they wait in their queues, and the shard's existing retries carry a submitted cycle or a move across the cut-off.
- After 4 s the drain ends, and the ledger settles as before within the open day. Closers treat it like a ledger that is down until the legs of that moment have ended.
  Each further drain lasts twice as long, so a slow cluster still closes. While the lead ledger waits in this way, the first other ledger takes each step first.
- From the cut-off to the fence, the ledger keeps one bit for each debtor with an unpaid debt, and refuses only the day's legs to those. Fencing at the cut-off would refuse every cycle in flight at every close.
- From version 8 on, a cut-off of a paying day pays unless its command says otherwise. The opposite default had let one code path [skip the payments](../bugs/close/cut-off-without-payments.md).

The statements mark each unpaid debt that the close could not pay, and `day verify` checks the property for the rest.

## Cost

- New legs of a ledger wait for about one cycle's duration at each paying close, and for 4 s if a shard or a ledger has failed. One that waits beyond `reservation_timeout` is refused.
- A ledger with a leg in doubt now delays its cut-off, and not only its statements. Its cycles have the old date, which the closed ledgers refuse, so it shares no cycle or trade with those until the doubt ends
  (`TestKnownIssueLedgerInDoubtSharesCyclesWithAClosedOne`).
- The close's moves precede the drain. Funds that a leg frees during the drain pay the debts of their own ledger only.
