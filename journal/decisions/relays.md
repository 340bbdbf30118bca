# Relays around a cut link

**Problem.** In three sites, a and b lose each other and both reach c. Every group keeps its leader, but a client used only a leader to
which it was connected. A ledger whose leader was across the cut from the shard's settled nothing until the link healed, outcomes missed their
bound, and the finder caused 1.8 million refusals in two minutes. Unready replicas said that their group had no leader.

## Options

| Option | Verdict |
|---|---|
| Move the shard's leadership to the site that reaches all | Measured before with forced leaders: a gap of 0.1 s, but a p99 of 5.1 s, because gateways are cut off too. |
| Tunnel TLS through a third node | Keeps identities end to end, but a new route needs three or four round trips, and the relay encrypts twice. Not built. |
| A follower repeats the call on its leader, and names the caller | Chosen. It uses connections that exist. A replica could log any caller as a leader, so it gains no power. |
| Relay Raft messages too | Would keep the third replica ready, but changes the failure detection that elections and the fence rely on. Not built. |

The relayed call has another service name. With a header alone, a leader of release 0.4.0 would have taken the follower for the caller.

## Detection

Heartbeats to every client would cost thousands of messages a second on a healthy cluster. A client probes instead, and only when calls are open and its
connection has been idle for 250 ms. It switches if a relay answers, and the direct probe does not within 50 ms more.

- **A slow link delays a probe like a cut one.** Switching would restart a long transfer for ever, so a connection that moves bytes is never left.
  Acknowledged bytes count only while others wait, because the kernel of a paused relay acknowledges a few.
- **First attempt:** the counter added the socket's whole acknowledged total while it had a backlog. The backlog that a cut causes then looked like progress for one more
  sample. With a grace of 100 ms and samples every 200 ms, that gave a stream gap of 1.3 s and a p99 of 2.26 s. Fixing all three gave 0.4 s and 1.76 s.
- **Second attempt:** samples every 50 ms cost 2.5% more CPU in each of three pairs of runs (6 ledgers, 1,000 cycles/s, 38 to 43 CPU seconds). The client now reads the
  time of its connection's last read when its process wakes anyway, and samples only an idle one.
- **Return:** after ten direct answers in 5 s, so a link that flaps every 2 s causes one switch.

## Late copies

Before, a command's first copy always preceded the answered one, because only a new leader got a second. With a relay the same leader gets both, and a healed link
delivers the first one last: a rejected transfer could then succeed after its client had the rejection. Each batch now has its client's ID, the number of its stream
and the leader's term, and a leader refuses a replaced stream. That needs no replicated state.

## Results

Network namespaces, round trips of 2/30/30 ms, 4 ledgers at 200 cycles/s, the shard's leader in a and two ledgers' leaders in b, no log archive, one run each.
The p99 is 1.1 s without a fault.

| Schedule | Longest gap before | After | p99 of the run before | After |
|---|---|---|---|---|
| Cut link | 15.1 s, the whole cut | 0.7 s | 16.8 s | 1.76 s |
| One direction | The whole cut | 0.7 s | | 1.78 s |
| Down and up for 2 s each | 8.1 s | 0.6 s | 32 s | 1.73 s |

A leader that was also cut off from the log archive waited for its lease of 1 s, which gave a gap of 1.1 s and a p99 of 2.1 to 2.2 s, also with five replicas. The
archive's traffic is now relayed too, and the gap is 0.8 s. At a load average of 170 on the machine, the p99 was 1.4 s without a fault and 2.2 s with the cut, with or without the archive.

On 32 free cores, with 14 ledgers, the archive and 2,000 cycles/s but no delay between sites, three runs of `cervane scenario cut-link` had a p99 of 1,104 to 1,182 ms and
a maximum of 1,876 ms. Those of `flap-link` had 1,156 to 1,183 ms and 1,859 ms.

**Cost on the direct path.** None that shows. Three alternating runs of `cervane scenario stale-graph-30` on those cores took 120.9 to 132.0 CPU seconds without relays, and 118.6 to 122.2
with them. The p99 was 1,107 to 1,114 ms in all six.

A link that drops packets in one direction stalls TCP in both, so the fault injection has one action for both. The simulation loses messages in one direction too.

## The finder's probe

The finder used a refused ledger again after 1 s, and resubmitted its whole backlog. It now submits one cycle a second until a leg is granted there: at most 10 refusals
instead of 500 in the 10 s of `TestRefusedLedgerGetsOneCycleEachSecond`. Searches run in parallel on a fixed set of ledgers, so the other cycles of that step are
planned and then taken back. A probe that fails on another ledger is repeated at once, or one dead ledger could keep a healthy one unused.

**Not relayed:** a gateway's calls to a finder. Across a cut it waits 1 s, and then asks a finder that it reaches.
