# Recovering from members' overload, and from a gateway's failure

## Problem

With 40,000 members, a burst of 60,000 single posts/s [outlasted its cause](framed-protocol.md#still-open) by over 14 s, and a killed gateway's
streams resumed after 28 to 30 s. The guess was that the second followed from the first. It did not: `cervane bench members-failover`, which has no burst, took 26 s.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| A resuming stream scanned each whole record that had one of its events, and compared two names for each entry | 170 µs for an event. No stream read the ledgers' history | 1. The window has the position of an account's first event in each record, and their number. It grows to 4 KiB for each stream's member |
| A stream that arrived with four of its member's resent posts had the lowest priority, and a refusal's pause of 6 to 12 s | From the code | 2. It keeps its precedence up to 32 calls. Streams, new calls and the backlog each have their own pause |
| Each event was rendered, decoded, redacted and encoded | 8% of a gateway | 3. Legs and obligations are rendered for their party. A test compares that with the redaction, which pages of history still need |
| A client's new calls waited behind those that it had held back, and a held call had its `RetryTimeout` twice | A p99 of 35 s on a small cluster | 4. A delayed call that a newer one has overtaken is marked as backlog. The gateway admits it last, and its refusal pauses only the backlog. The timeout starts when a call is first held |
| Every gateway looked up both parties of every event by name, twice | 12% of a gateway | 5. A table by account number, which indexes a name at its first event. The window copies neither records nor links |
| The events' delay fell from 1.5 s to 250 ms with the last refusal, and their writes then cause the next | From the code and a model in a test | 6. The delay follows the CPU usage |
| The backlog took more than the spare capacity, because a post's events follow it by up to a second | Refusals did not fall during the recovery | 7. No backlog is admitted for 1 s after a new call has waited 100 ms |

Each by itself, in CPU time for a delivered event. A test program had 14 ledgers, 40,000 accounts, a quarter of them with listeners, and records of 400 legs.
The versions alternated three times on five cores of a busy machine.

| | Resumption, µs | Live distribution, µs |
|---|---|---|
| Before | 171 to 182 | 5.0 to 6.7 |
| 1 and 3 | 3.3 to 3.9 | 4.6 to 5.2 |
| And 5 | 2.7 to 4.0 | 2.9 to 3.4 |

The separate gains of 2, 4 and 6 are not known.

## Results

On a machine with 32 cores that also ran the clients; every run is listed, with new seeds. "Withheld" is the CPU time that the host took from the machine.
Every member got each event once and in order. Each audit passed, except that the second run of changes 1 to 4 was stopped before the end of its audit.

`cervane bench members`, with periods of 14 s, or of 20 s in the last two rows. Rates are acknowledged posts a second; "after" is the period that follows the burst, with 20,000 offered.

| Changes | Withheld | Steady: cores, p99 | Burst | After | p99 in its second half | Streams resumed |
|---|---|---|---|---|---|---|
| None, [earlier](framed-protocol.md#results) | Under 340 s | 6.2 to 6.3, 736 to 843 ms | 23,749 and 28,494 | 16,171 and 18,153 | | 28 and 30 s |
| 1 to 4 | 44 s | 6.3, 685 ms | 27,210 | 16,894 | 16.0 s | 6.8 s |
| 1 to 4 | 21 s | 6.2, 731 ms | 25,864 | 16,915 | 15.7 s | 6.6 s |
| 1 to 6 | 933 s | 4.9, 9,883 ms | 22,269 | 9,049 | 23.3 s | 16.3 s |
| 1 to 6 | 3 s | 5.8, 634 ms | 31,079 | 23,200 | 14.5 s | 7.0 s |
| 1 to 6 | 91 s | 6.3, 725 ms | 21,583 | 17,520 | 15.7 s | 7.1 s |
| All | 12 s | 6.3, 710 ms | 24,729 | 20,881 | 3.2 s | 5.9 s |

Change 7 has that one pair of runs, whose hosts were unequally busy. In its recovery, one gateway's refusals fell from 2,100 to 500 a second, and 1,870 posts a second were
given up, against 5,535. That count includes the posts that met the kill.

`cervane bench members-failover --duration 32s`, one run each. The figure cannot be much below 5 s, the interval of a stream's reports.

| Changes | Withheld | Streams resumed | Acknowledged after the kill | p99 in that period; in its second half |
|---|---|---|---|---|
| None | 77 s | 26.1 s | 13,649 | 17.1 s; 15.0 s |
| 1 to 4 | 1 s | 5.5 s | 19,426 | 9.1 s; 2.8 s |

## What failed

- I expected 1 to 4 to end the overload. They left the rate after the burst unchanged.
- A small cluster on five cores showed the symptoms, but there the clients were the bottleneck: its gateways used 60 to 80% of a thread, and refused almost nothing before the kill.
- Prefetching a record's entries in the table of accounts took 2.3 to 2.9 µs to 2.2 to 2.4, about 2% of a gateway. It was not kept.
- Rendering from the window at each flush would allocate nothing for an event, and need no queue. It was not built: under bulk traffic a window has under a second, so a delayed flush would have to read the history.

## Still open

**A post has 5.8 events before the burst, and 19 to 27 after it.** My explanation is that the posts which were given up leave open chains, and that the finder nets each new debt against those, in several
partial cycles. A gateway cannot refuse events. They take about 45% of it: 22% to render and queue, 9% to copy into responses, and most of the collector's 11%; their writes take 9% more. So 8 threads then carry 17,000 to 23,000
posts/s, and the 6 that survive the kill 12,000 to 14,000. An offer of 20,000 leaves almost nothing for the backlog, and each refusal breaks more chains.

The gateways also refuse at 80 to 90% of their threads, with lags of 100 to 300 ms, probably during the collections that come every 2 s. Under overload they have 5.5 to 6.5 GiB, of which the windows may take 2.2.
The next steps are fewer legs for each debt on such a graph, and events that are queued without an allocation.
