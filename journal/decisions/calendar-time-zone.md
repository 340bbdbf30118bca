# One calendar for value dates and closes

## Problem

A value date started at midnight UTC, while a business date followed the schedule's zone. With a close at 17:00 in Los Angeles, cycles booked the next
date's debts in the last hour of the open one. With a close at noon in Auckland, `--pay-due` neither paid nor listed the debts of its own date.
Each gateway also computed the cut-off with `time.Date`, which leaves a skipped local time unspecified: 02:00 in New York closed at 01:00 on the day of the transition.

## Design

A gateway resolves the zone to a table of offsets from 2020 until 2100, and every ledger stores it. A post or an amendment gets its due time from that table, and the
closer its cut-off. A skipped local time keeps the earlier offset, so it is never before the transition. A close covers a debt by its value date, not by its due time.

An open debt keeps its stored due time, so nothing is migrated. After an upgrade, the first closer that sees a schedule's zone without a table publishes one.

| Option | Result |
|---|---|
| Each replica loads the zone by name | Replicas with different time-zone data would diverge. |
| The gateway sets `due_at_ms` on each post | No ledger state is needed, but a gateway that has not read the latest zone posts wrong times, and none could post while ledger 1 is down. |
| Each closer stores its own data whenever they differ | Two gateways with different data would replace each other's every second. So only a gateway's first step does. |
| Hold a debt back until the previous date is closed | It also covers a manual close that comes late, but a weekly schedule, or none, would then delay every value date. |
| A close makes the debts of its date due early | It helps east of UTC only, and due times would change after their events. |

**What failed.** The first loop over `Time.ZoneBounds` never ended. Where a zone's rule replaces its list of transitions, Go ends each year after 365 days, so on the last
day of a leap year the period ends before the time that was asked for.

## After a gap in time

Ledger 1 records a gap of an hour in its time, and scheduled and automatic closes wait until an operator confirms that gap. An
[earlier attempt](../bugs/replication/clock-jump.md) rejected this, because a true outage then needs a command. But a late payment can be made, and a close of a future date cannot be undone.
A manual close does not confirm, since a script on the same wrong clock could run it. The confirmation names the gap's end, so a delayed repetition confirms no later gap.
Smaller jumps, and the netting of debts that seem due, remain.
