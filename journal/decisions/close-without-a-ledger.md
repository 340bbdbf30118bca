# A close continues without a ledger that is down

## Problem

With the only CHF ledger stopped, `day close`, `day list`, yesterday's `day statement` and `position` all failed, also for USD. Every step of a
close, and every read, began with a calendar that needed all ledgers.

## What must hold

A ledger must get no leg of day D+1 before its own cut-off of D, or that leg's money could fund a transfer of D, whose closing balance would be
negative. A ledger that has logged `BEGUN` refuses such legs. One that was down before the close does not know of it, and after its return the
shards would reach it before a gateway does.

| Option | Verdict |
|---|---|
| A ledger refuses every date after its last cut-off plus one | An added ledger, or one that has lost a day, would refuse everything until a gateway tells it. It also changes a rule of the hot path. |
| A calendar and a close for each currency | It is what users know from CLS, but a swap across currencies would have two dates, and an export one signature for each. A stopped ledger would still hold up its siblings. |
| A shard has a business date for each ledger, and a cycle gets the earliest of its ledgers | Chosen. The late ledger sees only its own open day, and the fenced ledgers refuse a cycle that they share with it, by the existing rule. The list is empty unless a ledger is behind. |

The unit is therefore the ledger and not the currency. All ledgers still close the same dates, so a cycle stays whole in one day.

## Details

- The closer waits for one query timeout and 5 s more, so that an election changes nothing. A gateway then stops waiting for that ledger, and probes
  it in the background; otherwise each of a close's six steps, and each read, would take 5 s.
- The late ledger pays its due debts. The first version let every ledger pay that began after another's cut-off, and an existing test failed: after a
  loss of data such a ledger can hold funds of the next day. The cut-off now records `has_absent_ledger`.
- A ledger seals its days independently, so one with a cycle in doubt no longer delays the others' next day.
- The cluster's first day leaves out the cycles whose history has expired on any ledger. The horizon of a ledger that is down is unknown, so each
  ledger stores its own at its fence, and a currency's ledgers use the latest of theirs. They therefore wait for each other on that day alone.
  The latest horizon of each cycle's own ledgers would do, but would release only a ledger that has shared no cycle with the absent one, and gateways with the two rules could split a cycle.
  Assuming a horizon for the absent ledger fails too: until a gateway reaches it, it can expire any history. Neither was built.
- The healthy ledgers keep their history from the last day that all have closed. If the absent one has lost data, the completion of its legs needs it.
- The API fails as before without `allow_partial`, because a client that polls for `CLOSED` takes it for final. The CLI prints the partial answer and
  exits with status 1, so that a script does not store a partial statement as final.

## Without ledger 1

Ledger 1 decided the dates, the schedule and the ledgers that a day covers, so no close began while it was down. Another ledger cannot simply take over.
Ledger 1 may have logged date M just before it failed, or behind a partition, while the others close N. A cycle would then be in M on one ledger and in N on the next.

| Option | Verdict |
|---|---|
| Move the calendar to shard 1 | Moves the single point, and a lost shard blocks every close. |
| Take over only the next consecutive date | Ledger 1 may have skipped that date. |
| A majority of the ledgers, as for tokens | A cluster with two ledgers still needs ledger 1, and a majority needs ballots to resolve a split. |
| A day waits at `BEGUN` until every ledger or shard 1 has it | A ledger must withdraw a day that has lost, and `BEGUN` already refuses legs and records an action. |
| **A proposal precedes `BEGUN`; ledgers 1 and 2 agree, or shard 1 arbitrates** | Chosen. |

Each of the three keeps the first proposal for a previous date. Shard 1 gets only a proposal that one of the two ledgers has stored, so it cannot contradict two ledgers
that agree, and no ballots are needed. A proposal that loses has had no effect. Any gateway completes one that is pending. The price is two more commands for each close,
and that no close begins while ledger 2 and shard 1 are both down.

- The proposal is the old command with one more field. A ledger of version 6 begins the day at once, and says so, so no race with `finish-upgrade` exists.
- Ledger 2 leads only with a copy of the schedule. The first copy waits until ledger 2 has every day that ledger 1 decided alone, or learns the last date that did not cover it.
  It also follows an announcement to ledger 1, after which a gateway that knows one ledger cannot decide alone.
- A stale copy could close a date too early. `SetCloseSchedule` therefore succeeds only once ledger 2 has the copy, or shard 1 has the schedule's time, which stops scheduled closes on an older copy.
- Ledger 2 records gaps in its own time. Ledger 1's confirmation clears them, so after an outage of the whole cluster without ledger 1, dates close only by command.
- Only ledger 1 adds a ledger to a day, because its index lists the day's ledgers for an export. It records the operator's action when it begins the day, so late.
- A ledger that had the proposed date first answered that it was decided, even if another day lay between it and the previous date. A gateway with an outdated calendar then began it on a ledger 1 that had missed both,
  which could never add the skipped day, and every close failed from then on. The ledger now refuses that proposal (`TestOutdatedCalendarSkipsNoDateOnLedger1`).
- A ledger that had lost a closed day in an accepted loss decided that close again with shard 1 while the other ledger was down, because shard 1 never sees a proposal on which both ledgers agree.
  Shard 1 now gets no proposal once its business date proves a later cut-off (`TestLedgerThatHasLostAClosedDayDecidesNoCloseWithoutTheOther`). The price: if ledger 2 fails between a proposal and `BEGUN`,
  and ledger 1 fails before ledger 2 has begun that day, the close waits for ledger 1, unless a third ledger has the day.
- The copy first had the number of ledgers too. That was redundant: an addition is announced to every earlier ledger.

**Tests.** `standby_test.go` in `internal/settlement/closing`, `TestRivalClosesGiveEveryLedgerTheSameDays` in the simulation, and `TestLedgersCloseWhileLedger1IsDown`.

## After an accepted loss

The decision assumes that no group forgets a proposal. An accepted loss takes two faults, a group's disks and its log archive. The third is an outage of the ledger that has begun the close, before shard 1
learns of its cut-off. The other ledger and shard 1 can then decide again, unless a reachable ledger has the first day. `TestLostProposalGivesNoSecondClose` has three cases: ledger 2 loses the proposal,
shard 1 loses its decision, or only shard 1 keeps an earlier one. A restore does not produce the last: shard 1 gets only a proposal that a ledger has applied, and a backup is a [consistent cut](continuous-backup.md).

| The second decision has | Effect |
|---|---|
| The same date and `pay_due` | None. |
| The same date and another `pay_due` | The day closes, and one ledger pays its due debts while the other lists them as unpaid. |
| Another date | The ledger with the later date cannot add the earlier one, so every later close fails. A cycle between the two gets a date that one has fenced, and is refused. No command repairs that; it needs a restore. |

The close moves no money but due payments in any case.

| Option | Why not |
|---|---|
| Give shard 1 every proposal | Each close would wait for a timeout while shard 1 is down, and a loss on shard 1 would remain. |
| Shard 1 forgets its decision at a restore | That creates the second case. |
| After an accepted loss, a group decides no close until it has compared its state with both others | The complete fix. It needs a flag on ledgers and shards, a command that clears it, and a rule that withdraws an orphaned decision of shard 1. Not built. |
| **The first close after an accepted loss of one of the three needs all three** | Chosen. It is the same comparison, made by the gateway from each group's loss time and the last cut-off, so it needs no state and no version. Shard 1's earlier decision wins. |
