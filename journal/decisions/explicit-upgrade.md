# An upgrade ends with an explicit step

## Problem

Up to 0.4.0, a group raised its version as soon as all of its replicas supported the new one, and every node sent commands of its own
newest version. Three failures had that one cause:

- An upgrade that missed one of three hosts stopped every write, while `cluster restart` and `cluster status` exited with 0.
- A node that [restarted early](../bugs/replication/early-restart-during-upgrade.md) could not write.
- The repair of that, a [handover to an older replica](../bugs/replication/handover-skips-lagging-member.md), failed under latency.

The first restart of a whole group also ended the way back, and the only other one was a restore that undid settled cycles.

## Options

| Option | Result |
|---|---|
| `cluster restart` stops before the coordinators while a ledger is behind | Not built. It repairs the missed host, but not a crash that loads the new binary. |
| Each node restarts on a pinned binary until the operator switches it | Not built. It needs new systemd units before the upgrade, and another mechanism for `cluster up` and for containers. |
| `cluster restart` raises the version at its end | Not built. A restart for a new setting would end the way back unasked. |
| Senders use the version that the group announces, and one command raises it | Chosen. |

## Design

A leader's announcement carries its version once it has applied the entries of earlier terms. Before that it would announce the version
of its snapshot. Release 0.4.0 omits the field, which then means 6. A sender needs the encodings of two versions only, because an older
cluster upgrades through 0.4.0 or while it is stopped; `cluster restart` refuses it.

The raise is a request to each leader, not a stored setting: the first entry of the new version is its durable record. A leader that fails
before that entry commits loses the request, so `finish-upgrade` repeats it until every replica has applied the version. Groups rise one
after another, so a group of version 7 accepts the commands of version 6.

A group without any stamped entry is new, and starts at the newest version. That is why `cluster add` waits for the end of an upgrade.

The handover, its version probe in the client and their tests are deleted.

## Check

`TestRollingUpgradeFromThePreviousRelease` runs the real 0.4.0 binary under load. It crashes every node but the ledgers into the new binary,
leaves one replica of each ledger behind, completes the restart, goes back to 0.4.0, and upgrades again. At each step it sends every kind of
write and requires a settled cycle. It compares the digests of old and new replicas, and ends with an audit.

## The table of rules

`machine/rules.go` names the rules that 138 comparisons in 61 files selected by bare numbers and local constants. A frozen copy of the
state machines for versions 2 to 5 would have removed those comparisons, at the price of about 21,000 duplicated lines, and was not built.
