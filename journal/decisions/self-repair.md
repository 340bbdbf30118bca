# Joining, self-repair and draining

## The problem

A review in three sites counted 23 manual steps for a deployment and 11 for a replacement. The operator's directory held every node's private key, and
each change of a setting, a certificate or an address meant copying `hosts/HOST/` to every machine. A dead machine left 15 groups at two of three
replicas until somebody acted, and a reboot in that period stops a group.

## Who decides the cluster file

Two successors of one replica with one generation could both vote, and two replacements in one group retire its majority. So changes need an order.

| Option | Verdict |
|---|---|
| A register in shard 1's state machine | The first proposal. The register would say where its own group runs, so it cannot decide the replacement of a shard that has lost its disks, or of one that awaits a replica. An accepted loss or a restore would roll it back, and a replaced machine would be current again. It also needs a new version of the rules |
| Merge by the highest generation, without consensus | Orders two successors of one replica, but lets two controllers replace two replicas of one group at once |
| A second Raft group in the daemons | Needs membership changes and a log, for a value that changes a few times a year |
| **One Paxos instance for each version, among the daemons** | Chosen. The voters of version N decide N+1, so a change of the voters needs no rule of its own. A rebuild or an accepted loss does not touch it, and a restore starts a new state from the backup's cluster file |

The voters are the machines of shard 1's replicas, because the placement already spreads those over the sites. A majority of all machines was the first idea, but a site
with a replica, the log archive and a spare is three of five.

Paxos assumes disks that are never rolled back, and a majority that survives. For the rest, the merge remains: each state lists its last 256 changes, a machine refuses a
state that does not descend from its own, and a client that sees two histories joins them without lowering any generation. `machine remove --force` uses the same path.

## Who signs

| Option | Verdict |
|---|---|
| Each machine gets an intermediate authority | Every existing root has a path length of 0, and any machine could then impersonate a gateway to clients |
| The operator signs every node name for every machine in advance, and peers check the host | No key online, but the handshake and the generations change, and renewals stay manual. A moved gateway or archive still needs the token key or the backup's key from a surviving machine |
| **A majority of the voters holds the keys** | Chosen. It is the smallest set of which every majority includes one: two machines, or three with five replicas |

The price is that the authority's key is now on two machines, and on a dead controller's disk. Nothing in the nodes had to change, so nodes of 0.4.0 keep running while their machine joins.

The signer calls the machine, and never the reverse. The first machines then join when no cluster exists, by the same code: `cluster bootstrap` is the signer.
A token holds a private key whose public half is in the state, and the digest of the authority's key. Both ends pin keys instead of verifying chains, so the channel
still works when every certificate has expired.

## When a machine is dead

A controller needs all of these, for the whole of `repair_delay` on its own monotonic clock: a majority of the voters answers it, the machine's daemon does not, no other
machine completes a handshake with that daemon, and none of its nodes answers. It then takes one spare of the same site. That single rule covers a lost site, a partition and
the placement, because a site's spares are silent with it, and no site's share changes. Spreading the nodes over the site's other machines was dropped: it doubles a machine's load
unasked, and puts replicas beside the log archive.

A replica is replaced only while a majority of its group is ready and none awaits a peer, and a log archive only while that holds for all its groups. A replaced node's data is
moved aside and never deleted, because it can still become the last copy.

## Draining

| Option | Verdict |
|---|---|
| Stop the node, and let an empty successor catch up | Two copies for the whole transfer, which is an estimated 8 minutes for 400 days |
| A Raft learner, then a membership change | The usual answer. Member IDs index the survey, the voting records, the witnesses and every client, so a fourth member changes the fence and its model |
| **Copy the data directory while the node runs, stop it, copy the rest, and start it on the target** | Chosen. The group never has fewer copies, and sees one reboot, [later](sealed-records.md) only a restart. It also moves a log archive and a gateway's quotas, and uploads a restore |

The node stops only while all its peers are ready. If a peer or the target fails before the switch, the move is abandoned and the node resumes from its voting record.
A file counts as unchanged by its size and modification time, unless that time is under 2 s old.

## Wrong guesses

- Before any voter has joined, the operator's directory decides alone. Five concurrent `machine add` commands, as a provisioning tool runs them, then refused each other. They now retry on the stored state.
- States were not signed at first, because only a holder of the authority's key can install one. But a client also learns states from the machines. A review edited the file of a
  removed machine so that it became a controller, and it was sent the authority's key. A client now signs each state, and verifies each that it learns or finds in a vote.
- A drain first took the best machine that answered. While a site's spare restarted, it moved a gateway to another site, and nothing kept it from the log archive's machine. It now waits.
- `cluster rotate` published whatever keys its directory had, so an older copy of that directory brought back a leaked token key. The state now lists the digests of replaced keys.
- The delay counted only the dead machine's silence. After a site's power cut, a spare that booted 3 s earlier replaced an intact machine. A spare that was silent now waits for the delay too.
- A replacement ends the predecessor's ability to answer for itself. If a second machine reboots before the successor has caught up, a group of three needed the predecessor's
  directory back by hand, or an accepted loss. See the next section.
- Moved nodes first took the lowest free ports, which changed a gateway's port for no reason.

## A reboot before the successor has caught up

A is replaced by the empty A', B reboots, and C runs. A commit may be on A and B alone, and B's disk may be old. Two cases differ.

**A' has completed its survey,** which takes about a second, while its transfer can take minutes. Its required log then bounds all that A can have committed.
It now reports that bound, and counts as verified if any surveyed log covers it. So the group goes on with B and C.

**A' has not.** Then nothing tells this from the [impossible case](fence-without-exclusions.md#partitions-against-reboots) in which A is down and B reboots, and only A's disk helps.

| Option | Verdict |
|---|---|
| Let the retired replica answer surveys | Peers refuse an earlier generation, and the group may need its entries too |
| Copy the retired directory to the successor | A second kind of move, and as slow as the transfer |
| **Give the next generation to the returned machine, which renames the directory back** | Chosen. The group sees a reboot of A |

The first condition for that was a successor without a log. Spin found two leaders in one term: A' had voted for B, and both then forgot it. The successor must have no term either.
That was too strict, and the test had no log archive. With one, which is the default, a stalled successor loads the archive's copy within 0.1 s, and two independent tests found that nothing moved back.
An unchanged copy without a later term now counts as unused too.
The controller's observation may be outdated, which then counts as the one lost disk, so a group withdraws [one at a time](../bugs/machines/two-successors-block-each-other.md), and none if they are a majority. The state keeps a replacement only until its successor is ready:
otherwise a disk that is wiped months later would get its predecessor's data back.

At first an operator's `node replace` could be withdrawn too while the old machine was still running, as after the loss of only its data. A controller then moved the replica back within a second,
against the operator's command and during the following `accept-loss`, which stopped the group in 9 of 48 runs of `TestPeerWithAnOldClusterFileJoinsTheSuccessor`. Only a machine that
was silent at the replacement gets its replica back now.

A withdrawal can still overlap an `accept-loss` when a dead machine returns. The predecessor's data is then one old disk, and a peer has every later commit. In 16 runs with the command 0 to 2.25 s after
the machine's start, two had both the acceptance and the withdrawal, and none lost one of its 551 to 675 deposits or stopped. No run had a commit that only the predecessor held.

`fence-successor` passes with 253,000 states and `fence-successor-is-withdrawn` with 704,000. Without the comparison of the bound, or with the withdrawal of an active successor, each loses a commit.

## A machine that dies during an addition

A new group starts only when all its replicas answer, so it never had the ready majority that a repair requires. Empty peers alone are no reason to replace the third replica,
because a group that has lost two disks looks the same. The state now lists an added group until just before the stored settings put it into service. Such a group has no client's write,
and is repaired if a majority answers with empty logs. Each restart of `cluster add` may take `repair_delay` longer, because its default timeout was half of that.

## Measurements

`cervane scenario lose-machine --scale 0.25` (500 cycles/s, `repair_delay=5s`), with all five machines on four cores of a computer that had other load. Every audit passed.
The replicas held only seconds of traffic, so the times exclude the transfer of a large state.

| Ledgers | Nodes moved | Ready after `repair_delay` | Drain | Longest gap of a ledger |
|---|---|---|---|---|
| 4 | 7 | 3.3 s | 6.1 s | 0.44 s at the kill, 0.16 s in the drain |
| 14 | 17 | 8.1 s and 9.8 s | 12.8 s and 15.6 s | 2.0 s and 2.3 s, which fails the scenario's limit of 2 s |

The 14 ledgers alone use 3.4 of the four cores, and 17 processes then start at once. That probably explains their gaps, but no run on more cores has confirmed it.

In network namespaces under load, a machine that was cut off from both controllers and a partitioned site were not replaced, and an isolated and a frozen machine were.
In 170 s of drains in turn, with 19 kills of random daemons, all 14 drains completed, two machines were repaired, and the audit passed.

**Tests.** `repair_test.go` in `internal/operator/cluster`, the tests of `internal/operator/machines`, and `TestMachinesOfThePreviousReleaseJoin`.
