# How soon a silent leader is replaced

## Problem

No cycle may take over 2 s when a leader fails, and the slowest takes 1.4 s without a fault. At 120,000 postings/s on an idle
machine, a paused shard leader made that 2.57 s. Detection was 600 to 800 ms of it. Separately, on virtual machines, postings waited
1.3 s when a failed leader of ledger 1 came back.

Unless stated, figures are from the shared 32-core machine at a load average of 50 to 120.

## The timeout

The guess had been that a busy machine needs 600 ms. A log of the gaps between a leader's messages, at 80,000 postings/s and a load
average of 57, had one gap over 140 ms in 36 s, apart from the faults.

| Option | Verdict |
|---|---|
| A fixed 300 ms | A starved machine would elect again and again, and an idle group, whose entries are 200 ms apart, would have 100 ms to spare |
| Heartbeats every 50 ms, and 150 ms | Not built. Messages are most of an idle cluster's cost |
| **Twice the longest recent gap, from 300 to 600 ms** | Chosen. No new message, and a slow machine gets the old timeout. The first stall of over 300 ms on a calm machine costs one election |
| A random 0 to 200 ms on top | Replaced by 20 ms for each rank. Followers hear the last message together, so a fixed order ties less often |
| A follower that grants a pre-vote postpones its own campaign | Removed again. The candidate reads that grant before the follower's request, which it then refuses |

A first version still took 600 ms: a restarted member counted its start-up as a gap, and its lease refused the other's pre-vote.
The same traces showed a restarted member campaigning while it had seconds of log to replay, because the delay for a backlog
exempted fenced members. It now exempts only a cold start.

Longest latency in ms, old and new side by side, `--rate 12000 --duration 24s`, three seeds. New includes the reads of
[shard-takeover.md](shard-takeover.md). The first pair of `takeover` met a burst of other load.

| | No fault | Killed | Paused |
|---|---|---|---|
| `takeover`, old | 1,960, 1,298, 1,247 | 2,608, 1,840, 1,922 | 3,796, 2,410, 2,387 |
| `takeover`, new | 1,626, 1,310, 1,228 | 1,875, 1,518, 1,503 | 2,179, 1,588, 1,580 |
| `ledger-takeover`, old | 1,251, 1,235, 1,356 | 1,304, 1,355, 1,518 | 1,728, 1,717, 1,850 |
| `ledger-takeover`, new | 1,234, 1,265, 1,359 | 1,338, 1,290, 1,352 | 1,553, 1,317, 1,816 |

Single runs of the new code:

| Run | Result |
|---|---|
| The timeout alone, `takeover` at 35,000 postings/s | Paused 1,960 ms, against 2,340 at 20,000 before |
| `ledger-takeover` on two ledgers at 160,000 postings/s | Killed 1,583 ms, paused 1,816. A second without a fault had 2,036 |
| The same case on ledger 14, at 30,000 | Killed 1,754 ms, paused 1,765. A resent command waits its 250 ms again |
| `lag-recovery` for 60 s | No refusal for overload; p99 1,103 ms, and 1,471 in the worst second, against 1,857 |
| `takeover` at 120,000, on about 7 of the 11 cores that it needs | 1,877 ms without a fault, 2,625 killed, 3,154 paused. No takeover helps without spare CPU |

No run had an election without a fault: neither these, nor 3 minutes of `tiered-peak`, nor 19 of `competing-load`, 12 of them with
three busy processes for each core.

## The member that comes back

The guess was throttling. But a fenced member requests none, and no local run showed a stall. A leader's log is written with direct
I/O, and only its last 16 MiB are cached. Raft read the rest from the device, up to 16 MiB for each response of the follower, under
the lock through which every command and message passes. It also read most entries twice, to find that they did not fit a message.
This machine's disk hides that. In a test with 10 ms added to each read, and 140 MiB to catch up, three runs each:

| | Longest wait of a command | Catch-up |
|---|---|---|
| Reads under the lock | 733, 733, 738 ms | 5.8-5.9 s |
| The follower's stream reads 19 MiB ahead, before it delivers a response | 55, 46, 49 ms | 3.0-3.2 s |

Such a stall would now also have deposed the leader. Returning no entries to Raft until a background read ends was the other
option, but Raft's storage contract forbids that, whereas a missed read-ahead only falls back to the old read. That this was the
stall on the virtual machines is likely, but was not measured there.
