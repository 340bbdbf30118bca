# The log archive

## Problem

The loss of one ledger's disks needed a restore of all groups. In a drill, that undid 45,470 settled cycles, changed 14,376 balances on
intact ledgers and invalidated every token. `reapply` repeated the lost commands against another state, and had nine known losses and
wrong answers. The cause is that intact groups were rolled back, and that no copy outside a group had its latest entries.

## Decision

A further process stores each group's entries, and a group applies an entry only once it is there.
[log-archive.md](../../docs/internals/log-archive.md) describes the result.

| Option | Result |
|---|---|
| Copy asynchronously | Loses confirmed entries without any failure of the archive (`archive-asynchronous`). |
| Always wait for the archive | One process then stops every ledger and its refunds. Rejected. |
| Let the archive replace the witnesses | A rolled-back majority loses a commit silently (`archive-without-witness`). |
| Wait, unless the archive is silent for a lease | Chosen. |

### When the archive gets an entry

An emulated wait after the commit raised the p50 from 790-811 ms to 834-852 ms with 10 ms, and to 989-1,013 ms with 50 ms, because a cycle
waits for about five commits in a row. So the leader sends an entry when it proposes it. The store must then replace uncommitted entries,
and the archive needs two of Raft's rules: it refuses an earlier term, and a leader counts only an acknowledgement that covers an entry of its
own term. Each has a negative control.

Making the archive a Raft learner was considered. Every loop over Raft's progress, the fence and the handovers would have needed an exception.

Followers must wait too, because watchers and stale queries read them. They get no message from the archive: the leader lowers the commit
index in its appends. A follower of release 0.4.0 would therefore need no change. It never meets an archive, however, because it cannot
parse a cluster file that lists one. `archive_count` is absent from files and stored settings while it is 0, and `cluster add` needs a finished upgrade.

### The lease

A consistent cut needs the archive to know, by its own clock, that a group still waits for it.

| Option | Result |
|---|---|
| The archive renews the lease with each request | A deposed leader keeps it alive while its successor continues (`lease-renewed-before-commit`). |
| Each new leader waits for a whole lease | Safe, but adds a second to every failover while the archive is down. |
| A committed entry carries the renewal | Chosen. Every later leader has that entry and knows when it appended it, so its wait overlaps the election. |

A plain timeout is not enough against a slow archive: one that answers after 900 ms renews the lease for ever, and adds 4 s to each cycle.
So a response later than 300 ms renews nothing. One that stalls for 700 ms in each second passes that rule too, so stalls accumulate a
back-off of ten times their duration. A single stall causes none, which keeps the unprotected time short.

### Cut links

The first version detached a leader whose own link to the archive was cut, although its followers reached the archive. With three sites
(round trips of 2, 30 and 30 ms, 4 ledgers, 200 cycles/s), a cut link then stopped settlement for 1.1 s, and the group stayed unprotected.
A shorter lease would have left too little slack for an idle group, whose renewals are 600 ms old when they are replaced. The leader now
relays through a follower after 200 ms. The gap was 0.4 s in one run. The price is the longer route: the p99 during the cut was 2.2 s,
where runs without an archive had 1.8 s.

### The rebuild

A replica loads a copy only while its survey shows a loss, and only in place of a log that is empty or lacks a witnessed commit. Loading any
later copy lets an unconfirmed entry of an abandoned history replace confirmed ones (`archive-loads-without-evidence`).

The copy is written into a second directory, and the node starts again inside its process. Feeding the copy through Raft needs a false
leader with a term of its own. Replacing the core of a running replica races with its writes and tasks. An exit needs a service manager, and
fails the start of a local cluster.

A drill on separate hosts showed that three successors from `node replace` loaded the copy and stayed fenced, because a successor does not
answer for its predecessor. The local tests had only emptied disks. A successor now does if its log stems from the archive and reaches every known commit.

## What the simulation found

The models passed, and the code had two bugs that they abstract away.

- A leader stored its true commit index. After a restart it replayed an entry that the archive lacked, while the archive still counted the group
  as attached. I had seen this and dismissed it, because a restarted replica is fenced. The stored index is now limited like that of an append.
- A detached leader revealed a commit to a follower, attached again, and then held that entry back. A linearizable read missed what the
  follower had applied. A revealed commit now never waits again.

600 seeds pass. With the wait removed, 20 of 20 seeds fail. With an unlimited commit index in appends, 20 of 20 fail too.

## Cost

One site, 14 ledgers and one shard of three replicas. Runs alternate between `archive_count=0` and `1`.

| Load and machine | p50 without | p50 with | Cores without | Cores with |
|---|---|---|---|---|
| 2,000 cycles/s, 32 idle cores | 787, 787, 786 ms | 789, 792, 790 ms | 3.11, 3.41, 3.15 | 3.40, 3.55, 3.24 |
| 1,000 cycles/s, 4 cores of a busy machine | 795, 794, 790 ms | 803, 801, 838 ms | 2.23, 2.23, 1.94 | 2.39, 2.09, 2.20 |
| 200 cycles/s, the same | 784, 785, 783 ms | 784, 785, 799 ms | 1.62, 1.61, 1.35 | 1.68, 1.60, 1.81 |

The targets were 15 ms and 8%. On the idle machine the medians differ by 3 ms and 7.9%, and the pairs by 9%, 4% and 3%. The busy machine
shared its disk, and one run in three missed the latency target there. The archive's process takes 0.09 cores at 200 cycles/s and 0.15 at
2,000, so its cost follows Raft rounds and not commands, and is a larger share of a small load. It wrote 67.6 MB in 25 s at 2,000 cycles/s:
one more copy of each entry, beside the two that a leader sends to its followers. Snapshots add at most as much again under load.
The highest throughput with an archive has not been measured.

With 3 million open debts, all replicas of a destroyed ledger were ready after 2.2 s if there are 14 ledgers, and after 20.4 s if one ledger
has them all (4 cores, one run each). A rebuild copies the ledger's whole history, and replays up to as many bytes of entries. It has not
been timed with months of used IDs.

## Proof that a copy is complete

The first version served any copy that no witness contradicted. An independent test stopped the archive for 3 s and then destroyed all three
hosts, and with them every witness. Each group served the stale copy (a balance of 100 where 1,000 was confirmed), and nothing recorded it.
Without an archive the cluster stayed fenced. A copy now needs one of two proofs.

- The archive's: the group was attached in this run of the process, no later request has reported an applied index beyond the last lease,
  and the process has not paused for a lease. This is kept in memory on purpose, because a restart is a gap. A leader reports an attachment only once the archive has this proof.
- The witnesses': each answers within 10 s, and has kept its file since before the copy's last entry. This covers a power failure of the whole cluster that destroys one group.

| Option for an unproven copy | Result |
|---|---|
| Do not load it until `accept-loss` | The replica restarts after the load and sees no loss, so a mark is needed anyway. |
| Store an unreachable commit bound in the marker | Peers pass bounds on, so one late replica would fence or stop a group that has a proof. |
| Mark the copy, and count it like an empty log in the survey | Chosen. The mark names the last entry, so the next entry ends it. |

A test had killed the archive together with all other nodes, destroyed those, and expected a rebuild without a command. The archive cannot tell
that from the lost case, so the test now keeps the archive running.

## A late archive

Three hosts rebooted with old disks, and the archive, which had every write, missed the 2 s of the witness query. The group elected a leader on
the old log, served it, and stopped when the archive answered. Its new term outranked the copy, so `accept-loss` kept the old log.

A fenced majority without voting records now waits up to 10 s for its archive. An unlimited wait would make the archive necessary for each start.
After a longer silence, a replica that has stopped for a lost commit takes the copy if its own log has no later request of a gateway or an
operator. The group has answered reads from the old log by then, so the operator must still accept the loss. If both histories have such writes, the replicas' log stays.

## A partitioned archive

An archive that is partitioned from a group sees what it would see if the group's machines had lost power: silence after a valid lease.
With its proof alone, a group that continued and then lost every disk and witness served a balance of 100 where 200 was confirmed, and
reported nothing. No observation of the archive separates the two cases, so one of them must cost something.

| Option | Result |
|---|---|
| Count a closed connection as the end of a replica | A destroyed machine closes none, and a proxy or a firewall that fails closes all. |
| Rebuild, and report that the copy is unconfirmed | The group still serves the wrong balance. |
| Need every witness | Tried. Six of the cluster's tests then need a command. So does any loss of two machines in a large cluster, and any destruction of two groups at once. |
| Need the archive's view and every gateway, or else every witness | Chosen. Each confirmation and event reaches its client through a gateway, which records the commit first. Those six tests also lose a gateway, so they changed. |

A loss that includes a gateway's disk now needs `accept-loss`, which keeps every write if the copy was whole. Three hosts that are lost together are such a case.
No surviving replica helps: two machines that were cut off with their own gateways, and then destroyed, look the same to the third and to the archive.
A pause of the archive now equals a partition, so its detection was removed. It could void the proof on a busy machine.
A gateway that is only down would have cost that decision after 10 s, so a replica with an unproven copy keeps asking, and restarts once it has the proof.
A gateway or finder answers as a witness while it waits for its settings. Before that, a start of the whole cluster missed their answers in one of four runs.

## Still open

The gateways proved nothing if their disks were rolled back too, which is [partly fixed](../bugs/replication/rebooted-gateway-vouches.md). They also missed a ledger's
commit that [a shard's leader alone had seen](../bugs/replication/commit-seen-by-shard-leader.md). The wait for a late archive [no longer has a timeout](../bugs/replication/reboot-without-archive.md).

A detached group still confirms, so the loss of its disks loses those writes. The defaults that make this likelier were reviewed and kept. With three hosts the archive has no other machine, taking a spare for it would end the repair of machines,
and refusing the layout would break the documented commands. No default can name a backup's location.
