# What proves a backup complete, and what dates it

## Problem

Independent tests showed that a [cut-off archive](../bugs/backup/cut-off-archive.md) took silence for completeness, and that [one wrong clock](../bugs/backup/archive-clock.md) dated and deleted states.

## Completeness

| Option | Verdict |
|---|---|
| End the expired leases at the seal | It fixes the partition, but trusts a monotonic clock, which stops while a machine is suspended. |
| The command reads each leader's position, and compares it with the catalog | The continuous backup would need a client of every group, and an archive must work while none serves. |
| Wait for a renewal with a token from after the request | Chosen. The token returns only after a later entry has committed and has reached the archive. A silent group ends its lease, and so counts as detached. |

Several archives keep their barrier, which ends with the next entries and so with the leases' check.

## Times

| Option | Verdict |
|---|---|
| A steady clock in the archive | It adopts a wrong clock at a start, and follows a lasting one. |
| The entries' times | They include each group's configured skew and drift, and stand still after a step back. |
| Times that may decrease | Every search by time, also that of 0.5.0, assumes their order. |
| The median of the leaders' clocks and the archive's | Chosen. Each request carries the median of its group's replicas. |

A leader's reading is early by its request's delay. So the archive's own clock counts if it is up to 500 ms after the median, which keeps `--time` exact to the millisecond.
Before the first request, the time does not advance. If most of the groups' clocks are wrong, the states have those times, as the events do.

## Not changed

A witness vouches for a copy if its file is older than the copy, by its own wall clock at the file's creation. A gateway that loses its disk and starts with a clock behind
can therefore vouch for a copy from before a detachment. With the loss of the group, that takes four faults. It was found by reading.
`TestKnownIssueNewGatewayWithASlowClockConfirmsNoStaleCopy` reproduces it on real processes: the ledger serves without a confirmed deposit. Only the creation of the file runs inside the test, because no injected fault reaches that clock.

No fix was built. These were considered:

| Option | Why not |
|---|---|
| Compare the file's age instead of its time | It covers a clock that stays wrong, but not one that is corrected after the boot, which is the usual case. |
| Date the file by the monotonic clock | That is lost at a restart between the creation and the correction. |
| A witness vouches only for a group of which it has a commit | It needs no clock. But many witnesses never hear a given group, so an ordinary rebuild would need `accept-loss`. |
| The archive stores a random ID of each witness's file with its copy | The complete fix. It needs a new exchange between every node and the archive, and a change of both formats. |
