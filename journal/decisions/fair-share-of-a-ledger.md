# A member's share of a ledger is measured in time

## Problem

Quotas count writes, and a leader's admission counted bytes. Neither says what a write costs: [800 small ones](../bugs/api/member-stops-ledger.md) stopped a ledger for
minutes, and [cancellations](../bugs/api/cancellations-delay-ledger.md) within the rate limit delayed every cycle tenfold. Each such command can be made cheaper, but the next one would do the same.

## Options

| Option | Verdict |
|---|---|
| A weight for each kind of write, at the gateway | Not built. The cost depends on the ledger's state, and each gateway would grant a whole share. |
| Refuse new work at any lag, whatever its size | Not built. It refuses everyone during an election, where that helps nobody. |
| Refuse once the unanswered commands take a second at the measured time for each byte | Chosen as the backstop. It bounds the backlog, but refuses all members alike. |
| Measure each request, and limit the time of each member's unanswered ones | Chosen. The log is first come, first served, so a bound on what one member has queued bounds the others' wait. A member below a fifth of the time is not refused, or below a twentieth over 10 s if it sends batches. |
| Split a costly batch over several entries | Not built. A finder could then net a debt between a batch's post and its hold. |
| A batch window that follows the lag | Built first. It also grew under a plain overload, and doubled the lag at which the leader refuses. |
| A batch window that follows the time that an entry takes by itself | Chosen, and only beyond a lag of 100 ms. That threshold came after the measurements below. |
| A budget of intraday payments for each 100 ms instead of each entry | Chosen, from version 8. The window reacts only after a commit delay, in which dozens of entries have been logged. |

The end of an entry belongs to no request, so its commands share that time equally. A member that causes it is found only if it keeps sending.

## Measurements

In virtual time, one owner sends 40 commands a second that take 100 ms each. Another's latency reached 30 s after 10 s; now it stays below 1 s, without a refusal.

On five busy cores, a member has 999,000 debts with one deadline on each of two ledgers, beside 60 clients that post single debts. The table has the longest latency of other
members' cycles, which usually take 0.37 s. Each column is one run; the figures are local and noisy.

| Event | Shares only | With a window that follows the lag | With the chosen window and budget |
|---|---|---|---|
| The deadline passes; commit delay of 20 ms | 0.76 s | 0.88 s | 1.30 s |
| The same with 250 ms | 1.74 s | 1.50 s | 1.29 s |
| The funded member opts in; 20 ms | 2.38 s | 1.61 s | 2.00 s |
| The same with 250 ms | 6.03 s | 3.33 s | 1.04 s |

## Work that one command can still cause

- The first opt-in or urgent debt of a debtor, and its first round after a restart, sort all its debts in one entry: up to a million. A later rebuild follows at least as many changes as it reads debts.
- An operator's suspension or resumption of a creditor reads the debts to that creditor.
- A round follows one chain of opted-in debtors to its end, whatever its budget. The batch window covers that by its design; it was not measured.
