# What a member that does not lock may cost and learn

## Problem

A member without a mandate sees a cycle, with the other legs reserved, before it commits to anything.

- Any lock erased its back-off, and only the active finder knew that back-off. A member that abandoned a large cycle and
  locked small ones with a partner held another firm's whole balance 85% of the time.
- A cycle that is limited by cash had that firm's free balance as its amount.
- A vanished participant was retried with full cycles every minute, so with many of them a replay never became quiescent.

## Options

| Design | Verdict |
|---|---|
| The member locks before any other leg is reserved | Removes the cause, but every released agent waits for its incoming leg, which is what makes it safe without trusting the coordinator. With two such payers, one still waits for the other, and the amount still shows. |
| An incoming leg that is announced and holds no cash | Keeps agents working, but RESERVED would no longer mean what the events, the audit and the agent's check say. |
| Hide the amount | An agent cannot approve what it cannot see, and its obligations' `pending` shows it too. |
| An allowance that grows with the value locked | A partner on the same ledger supplies any value for free, by set-off. |
| Exclusion that only time forgives, probes of one minor unit, rounded funds | Chosen. No change to the protocol or to agents. |

These were reasoned about; only the last was built.

Rounding only cycles that cash limits is not enough: the member would search for the balance with its own debt, or add up
concurrent cycles. So the *sum* of an account's legs in such cycles is limited to its rounded funds, and a test compares
everything that a member sees for different balances. Three bits drain an account in at most one cycle for each three
bits of its balance. Decimal rounding would show a round balance exactly.

The count is in the ledgers, so restarts keep it. The finder also counts across ledgers, or 14 ledgers would give 14 fresh starts.

## What failed

- A first exclusion of 2 s, with misses merged over 5 s, gave up to three free misses. The two are now equal.
- Probing at doubling intervals without an end is cheap, but a participant that is away for an hour then waits an hour.
  An agent has to open a stream or list its legs, so the gateway reports that instead.
- The first attacker of the measurement locked at once and held only 26% of the time on the old code. It takes a lock that
  commits just after the miss to erase the back-off.
- `cervane chaos` takes honest agents away several times a minute, which can earn an exclusion longer than the run's
  timeout. Hence `participant resume`, which a replay uses at its end.

## Results

`go test ./internal/server/node -run HeldShare -v -hold-duration D`, on two ledgers with `lock_timeout` 3 s; one run each,
on a busy machine.

| | Held in the first minute | Held over 10 minutes | Cycles abandoned in those | Exact balance seen |
|---|---|---|---|---|
| Before | 84.9% | 85.0% | 168 | yes |
| After | 14.7% | 2.5% | 5 | no |

From then on, one miss in 10 minutes is 0.5% by arithmetic. A replay with 60 vanished participants ended after 159 s,
with their last probes; the release ended after 209 s, when its probes happened to leave a gap.

## What remains

A payer that has always had a mandate can retract a debt, or the mandate, within the commit delay after a cycle is planned,
and see an amount that was not rounded. If it is late, it pays. Repeating it counts as a miss, which brings rounding. Closing
the first reading would mean rounding every cycle, and so several sequential cycles for every account that runs out of funds.

An honest agent whose `Approve` keeps rejecting one cycle was netted only once in 10 minutes:
[rejected-cycle.md](../bugs/outcomes/rejected-cycle.md).
