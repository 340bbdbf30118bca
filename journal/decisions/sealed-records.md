# Voting records that outlast a move or a shutdown

## The problem

A replica without a [voting record](../bugs/replication/two-members-stop.md) awaits both peers. A move and an orderly reboot both lost the record, although
nothing had crashed. One crash [during a drain](../bugs/machines/crash-during-drain.md) therefore stopped every group, and so did a planned reboot while a machine was down.
The fence must stay as strong: a disk that returns to an earlier state, including that of an earlier shutdown, may lose no commit.

Call the stopping replica A, and its peers B and C.

## A move

| Option | Verdict |
|---|---|
| Put the record into the copied directory | It is then on a disk, and returns with each rollback of the target |
| Abandon the move after the switch | The source has a retired generation, and its return is one more reboot |
| **From memory to memory, beside the final copy** | Chosen. The record keeps its ID, so either peer confirms it |

Two machines must never run from one record. The target keeps it in its daemon's memory, by move ID, and installs it once, with the copy. An abandoned move therefore leaves nothing
that a later generation could find. The source renames its file before it sends it, and takes it back only in a later version of the cluster state than the one that stopped
the replica. A source whose disk is rolled back to before the move thus starts without a record. If the source keeps its file, Spin loses a commit after 10,000 states.

A restart of the target's daemon between the copy and the switch loses the record. That is a second fault, and the replica then starts as after a reboot.

## A shutdown

| Option | Verdict |
|---|---|
| A flag or a plain copy of the record on the disk | A rollback brings it back. Spin loses a commit after 45,000 states (`fence-sealed-keeps-id`) |
| A copy that any one peer confirms once | A resumes with B, commits, and returns to the copy. C has not heard of that, and confirms it again. Spin loses a commit after 495,000 states |
| A copy that two of B, C and the log archive confirm once | Safe on paper, and covers either peer's crash during the reboot. But each start after a shutdown would need two of the three, and the archive shares a site with a replica. Not built |
| **A copy that only a named peer confirms, once** | Chosen. `fence-sealed` passes with 6.4 million states, and `fence-sealed-two-disks` with 10 million |

Sealing takes the ID from the record, in memory first. The next run draws a new ID and shows the old one to the guarantor, which replaces one by the other. Any later run, with or without
the copy, must have been heard by the guarantor, so the copy is dead from then on. The guarantor's knowledge is in its own record in memory. The copy omits the peers' IDs,
or two disks that are rolled back would confirm each other. In a group of five, both running peers are guarantors.

### What cannot be had

In E1, A shuts down and reboots, B runs and C is silent. In E2, A shuts down, starts again and commits with C while B is cut off; A then reboots with the disk of that shutdown, and C falls silent.
A and B see the same. So if A may resume with B alone after a reboot, it may never resume with C alone, **not even from its memory**. Each shutdown can favour one peer.

While both peers run, that choice would lose as much as it gains, and would break the rule that restarts of processes stop no connected majority. So A seals only if C has confirmed nothing
for 1.8 s. The delay also keeps the stop of a whole cluster from sealing.

The first version sealed on every `SIGTERM`, and [broke that rule](../bugs/machines/graceful-stop-fences-majority.md) all the same. A now also requires that
`systemctl is-system-running` prints `stopping`. Its memory is then lost anyway, so the seal takes nothing away. Any other answer, or none within 1 s, leaves the record as it is.
A second unit that stops only at a shutdown would avoid D-Bus, but existing machines would have to install it. Without any sealing, each planned reboot beside a failed machine stops the group.

## Cost

- After a sealing shutdown A needs B. That is a loss only after `systemctl soft-reboot`, which keeps the memory.
- A machine without systemd, or a container, seals nothing. The tests use a mock of `systemctl`; no real shutdown was run.
- One synced write at such a shutdown. Sealing needs state-machine version 8, because an earlier guarantor would confirm nothing. A moved record needs the new daemon on both machines.

## Still open

- A crash or a power cut leaves no sealed record, and neither does a shutdown before the peer's failure. Two machines that are down together confirm nothing for each other.
- The copy has no peers' IDs, so A cannot confirm a guarantor whose process restarts during the reboot. That group awaits C.
  A copy with the guarantor's ID, which confirms only a record in memory, would end that. But one memory image of the guarantor and one rollback of A's disk would then lose commits, where two memory images are needed today. It was neither modelled nor built.
- The same holds while a successor has yet to complete its survey. The replaced machine's return, or a decision, ends it.
- `accept-loss --without` the guarantor lets A run unheard. If A's disk then returns to that shutdown, the guarantor returns with its memory, and C is silent, only the witnesses show the later commits. The model has no acceptance.

**Tests.** `sealed_record_test.go` in package `core`, `TestExportedRecordReturnsOnlyInALaterState`, and on real daemons `TestMovedReplicaResumesWithoutAPeerThatHasJustCrashed` and `TestMachineRebootsAfterAShutdownWhileAnotherIsDown`.
