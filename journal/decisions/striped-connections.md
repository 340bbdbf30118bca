# Packet loss between sites: several TCP connections for one

## Problem

With 1% loss, round trips of 70 to 80 ms and Reno, cycles settled in time but their p99 at the client was 27 s, and followers fell 36 s behind.
A loss-based congestion control carries about 1.22 x MSS / (round trip x sqrt(loss)), here 220 KB/s. A shard's log and its stream of outcomes each need more at 2,000 cycles/s.

## Options

| Option | Verdict |
|---|---|
| Select BBR for each socket | One line, but the kernel must have it loaded and allow it. |
| Compress | Hashes and secrets do not shrink, and the gain would be a fixed factor. Not tried. |
| Split each stream and each Raft pipeline | Every protocol would need its own reordering. |
| **Stripe the bytes below gRPC** | Chosen: one mechanism for Raft, streams, snapshots and the archive. |

## Design

A client offers the striped protocol by ALPN only from a round trip of 4 ms. Traffic within a site is unchanged, and so is that with release 0.4.0.
A connection starts with one stripe, and grows to 4 and then 16 when its best stripe has had unsent bytes for 100 ms, has retransmitted, and has a round trip within 1.5 times its minimum.
The last condition keeps a full link from getting more connections. Each stripe is its own mutual TLS session, and names its connection by a key exported from the first one.

The sender fills the congestion windows that `TCP_INFO` reports, and ends each run of bytes with the index of the next stripe. The receiver follows those, so the kernel's buffers
do all reordering. The failure of any stripe ends the connection.

## Measurements

Three sites at 20/70/80 ms in network namespaces, 4 ledgers, 2,000 cycles/s, all on 4 cores of a shared machine. Both links of the far site lose packets in both directions for 20 to 30 s.
Each figure is one run's p99 from posting to `SETTLED` at the client. Without loss it was 0.4 to 0.6 s in the runs with Reno at 1%.

| Congestion control, loss | One connection | Stripes, growth after 300 ms | After 100 ms |
|---|---|---|---|
| Reno, 1% | 15.4, 14.7 s; 5 nodes unready | 2.0 s | 0.90, 0.73, 0.77 s; none unready |
| Reno, 5% | Not run | | **15.6 s**; none unready |
| BBR, 1% | 1.6 s | | 0.77 s |
| BBR, 5% | 16.3 s | | 0.99 s |

The two runs of one connection with BBR coincided with other load on the machine, so they show only that stripes do no harm. A third run of one connection with Reno had 0.4 s,
because its clients chose their gateways at random and none chose the far site; its replicas fell behind all the same. The runs with 15.4, 2.0 and 0.90 s had that random choice too.
The first guess, 300 ms, left connections just below their limit, where a burst takes long to drain. CUBIC was not available in the namespaces.

## Left

- At 5% loss with Reno, a stream still stalled for 11 s. The cause was not found; repeated retransmission timeouts on one stripe would hold up all.
- A link that drops packets by a rate limit, without a queue, looks like random loss. Stripes then take a larger share of it than one connection would.
- A client's connection to its gateway is not striped. Each ledger's stream has its own, and `CompressStreams` halves it.
