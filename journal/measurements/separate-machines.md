# Power loss, partitions and a destroyed machine

## Problem

SIGKILL keeps the page cache, and an injected partition keeps TCP alive, so a local cluster cannot show a missing fsync
or a connection that dies silently. Both runs used 49 virtual machines of 2 cores, one node each, from
`cervane cluster init`, and a 4-core machine for `cervane replay --cluster`. The round trip was 3 ms through tunnels, and
the machines' speeds vary. A power loss killed the processes and dropped unsynced writes. A shell loop stood in for
systemd, so the units have only been through `systemd-analyze verify`. Each run was made once.

## Run 1: commit bf9be87, `workload generate --duration 170s --seed 41`

Without a fault: about 2,000 cycles/s, p50 0.78 s, p99 1.15 s from posting to SETTLED.

| Fault | Seen by the client |
|---|---|
| Power loss of a ledger leader | 1,682 cycles in that second; p99 1.64 s |
| Power loss of the coordinator leader | 151 cycles, then 3,941 in the next second; p99 2.05 s |
| Power loss of ledger 7 for 10 s | 1,600 to 2,100 cycles/s went on at the usual p50; 274 refused in one second; caught up 4 s after the restart |
| A ledger leader partitioned for 8 s | p99 1.84 s |
| Ledger 9 partitioned for 20 s | 1,700 to 2,700 cycles/s went on; caught up 4 s after the heal |
| Coordinators unable to send for 5 s | Ledgers settled again within 1 s of the heal, but **outcomes reached the client 5 s later**; 9,878 refused |
| Power loss of everything for 6 s | Cycles settled within 2 s of the restart |

1,429,696 obligations, 406,933 cycles settled, 11,317 refused, none refunded. All five promises passed.

Two defects, neither visible locally:

- The late outcomes. The likely cause: the shard's end of the gateway's stream timed out during the partition and its
  reset was lost, so the gateway waited for gRPC's keepalive, which cannot be shorter than 10 s. The guess that keepalive
  is enough for streams was wrong; subscriptions now reopen after 1.5 s without a heartbeat. That fix has not been run
  on separate machines.
- After the last row, with 150,000 obligations open, the finder planned for 45 s and then 90 s without submitting. The
  replay ended 145 s after its traffic. The batch planner has been rewritten since.

## Run 2: commit ef045e5, `--duration 150s --seed 42 --unmatched-share 0 --unequal-share 0`

| Event | Seen by the client |
|---|---|
| A ledger leader's machine destroyed | p99 1.65 s |
| `node replace` onto a new machine, and `cluster rotate` | The successor was ready 1.5 s after its start; no other node restarted |
| `cluster backup` | See [backup.md](../decisions/backup.md) |
| `cluster restart`, 49 nodes in 80 s | p99 at most 1.41 s; no refusal other than stale ones |

1,204,219 obligations, 300,803 cycles settled, 553 refused (377 stale, 176 in the backup's pause). All five promises passed.

## Replacement without a membership change

The usual way, Raft's joint consensus, needs a quorum, which a cold start with one lost member does not have: the other
two are fenced until they hear it. The fence already makes an empty disk safe, so a successor takes its predecessor's
Raft ID. What remains is keeping the old machine out if it returns. Its certificate has a generation, and peers close and
refuse connections of any other. The test covers both running and restarting survivors.
