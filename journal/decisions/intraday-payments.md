# Every entry ends with a round of payments

## Problem

The finder settles only cycles of up to eight hops. A funded chain, and a longer cycle that needs no cash, waited for the close. A member that deposited 100 for a margin
call lost it to a routine cycle before its next command, and an operator learned of a shortfall only from the closed day.

## Design

**One algorithm.** `settlement/clearing` and `paymentBook` serve the [close](close-payments.md), the intraday rounds and the preview. A debt gained two things:
a rank that puts urgent debts first, and `KeptFunds`, the part of the debtor's funds that its payment must leave. The reserve is kept only from a debtor's later
debts, so the rounds still end at one result in any order.

**A round ends every entry,** without a command. Funds therefore reach an urgent debt in the entry that brings them, before a finder can plan with them. That is the whole
mechanism of priority: no leg checks for urgent debts. A funded debt of a member that has opted in is paid in the entry that posts it, so its post gets no hint.

**Only some debtors are indexed.** A second index of due debts covers the accounts that have ever opted in or posted an urgent debt. For any other account, a change of
a debt or of funds costs the test of a nil pointer, or of one bit once the ledger has such an account.

**Urgent debtors get a round of their own, first.** A round starts from the lowest account numbers and stops after about 10,000 debts. My first version had one round, so a
bulk import by 3,000 other members delayed an urgent debt until their backlog had ended. It also waited, like a close, for the release of a value date's debts from disk.
The second round at first numbered its request IDs from 0 again, which the simulation caught.

**A deadline is checked at the start of an entry,** so a payment that arrives late within one entry's interval cannot hide the miss.

**The reserve** is subtracted in the ledger's check of a leg, and from the finder's copy of the free funds, so the finder plans no cycle that it would refuse. The
completion of lost legs ignores it. The close spends it, because a due debt must not stay unpaid beside idle cash.

**An urgent post needs the permission `funds`.** It moves cash as a direct payment does.

**The preview** copies the due debts from a captured view, on a follower, and runs the rounds on that copy.

## Options

| Option | Result |
|---|---|
| A round every 100 ms | Less work for each entry, but a finder would see funds that an urgent debt is about to take, and legs would need their own check. Not built. |
| A gateway requests the rounds, as for a close | It adds a commit delay and a dependency, and gains nothing, because an idle ledger logs an entry every 200 ms. Not built. |
| One index for the close and the day | Every post would maintain it as soon as one member opts in, and the two have different filters. |
| Order urgent debts by their deadlines | A debt without a deadline has no position, and the index would need a wider key. Not built. |
| Advice that counts the receipts of a previewed close | It is the least deposit, but each member's call would scan the ledger, and reveal other members' funds. The advice is the member's due debts less its own funds. |

## Measured

Single runs on four cores of a busy 32-core AMD EPYC machine.

A tiered day of 299,979 debts among 10,000 members on three ledgers (seed 11). Each member deposits its net debit, and the day is imported and closed with `--pay-due`:

| Members that opt in | Intraday payments | Settled cycles | Stale cycles | Paid by the close | Unpaid |
|---|---|---|---|---|---|
| None | 0 | 54,212 | 0 | 42.5% | 7.9% |
| Half, a seventh of them with a reserve | 85,712 | 63,460 | 3,041 | 27.7% | 8.1% |
| All, likewise | 328,676 | 5,539 | 1,594 | 0.00% | 8.6% |

So opting in moves the close's work into the day. It leaves 0.7 points more unpaid, presumably because cash that is spent at once no longer funds cycles across ledgers. I had
expected no stale cycles, but a round can pay a debt that a planned cycle has yet to reserve. With half opted in, the preview took 0.2 s and gave each ledger's unpaid
count and amount exactly, and a deposit paid a chain of 20 debts in its own entry.

`BenchmarkIntradayEntry` posts 100 debts in each entry among 40,000 uniformly random accounts, whose chains are long. An entry takes 0.47 ms without an opt-in, 0.41 ms with
one, and 3.6 ms with all, in which it makes 229 payments. A preview of a million such debts takes 2.3 s with scarce funds, and 6.0 s with more.

An ordinary post has the same bytes as before. Its time in `BenchmarkApply`, as the median of nine alternating runs, went from 2,415 to 2,317 ns with the commit of the settings and
extensions, and from 2,359 to 2,455 ns with that of the rounds. The runs of one commit span 10 to 20%, so this machine cannot resolve a change of 2%.
