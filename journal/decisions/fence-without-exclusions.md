# The fence without exclusions

## The problem

Three measurements of release 0.4.0 in three sites, under load:

1. A partition that moved from one site to another stopped every group, without any restart. The first site was
   [excluded](exclusion.md), and its readmission needed the second. After 120 s, 65 escrows and 66 outcomes had missed their bounds.
2. After a power cut, five replicas with four running stayed down.
3. One site was cut off, the two others lost power, and one of those booted from a disk image that was 4 s old. The runbook said to
   replace the site that the groups awaited. That lost about 1,500 confirmed obligations, and the audit passed.

## Partitions against reboots

Call the replicas A, B and C. [The earlier proof](../bugs/replication/two-members-stop.md) shows that a group has only one of two properties.
**P:** A and B go on without C, whatever happened before. **R:** A reboots and goes on with C, while B has long been silent.
It assumed that only the three replicas remember anything, so the first attempt was an arbiter.

| Option | Verdict |
|---|---|
| Another machine, or the log archive, holds the exclusion as a register | Refuted below |
| The 14 other groups hold it | They share the three sites, so the same partition splits them the same way |
| A lease: A avoids B for T after it last heard C | P costs a gap of T, and R holds only for a reboot shorter than T. No T gives 2 s for one and a minute for the other |
| Trust a disk that has all that C knows it to have acknowledged | Has both, and would have caught the image of measurement 3. It loses a commit with one disk that returns to the last 200 ms before a partition, as a lying write cache can. A wrong answer by default |
| A stopping replica hands its record to its one reachable peer | Safe on paper, and gives R for a planned reboot. It adds a second kind of record, for a case in which an operator is present anyway. Not built then; see [sealed records](sealed-records.md) |
| Exclude after a longer absence | Moves the border; P still fails |
| **No exclusions** | Chosen |

**No arbiter helps.** P lets A and B commit while they are cut off from every other process, arbiters included. Let them do so, let B then
fall silent, and let A reboot with its disk from before. No reachable process has a trace of the commit, so this equals the run in which A merely
crashed when the partition began. A must wait in the first run, so it waits in the second. An arbiter gives R only by weakening P to "a majority that
also reaches the arbiter", and a mandatory arbiter in one of three sites stops the group with that site. The requirements promise P.

[Voting records](../bugs/replication/two-members-stop.md) already covered every restart of a process, so exclusions bought only R. Deleting them removed
the absence detector, the delay of 3 s, two special cases of the loss detection and one of the clock, an alert and a metric.

**The price.** In a group of three, a reboot or replacement while another replica is down now needs that replica or one command. It resumed in 1 to 2 s
before, if the first failure was over 3 s old. Five replicas avoid it.

**What stays.** A 0.4.0 replica skips a peer that its log excludes. If a new replica ignored that entry, it could commit with the excluded one behind
the old replica's back. So a new replica still sends nothing to a blocked one, and as leader readmits it at once, in the same two steps. It reports no
absence and no exclusion. Spin loses a commit without either rule, after 5.8 and 6.4 million states.

### A second attempt: the archive's proof

An attached archive has every applied entry, and knows whether it has seen a detachment since. So `spec/archive.pml` got a rule by which a rebooted replica continues
without a silent one if the new leader's log has all of a proven copy, and the archive refuses the silent replica from then on.

| Search | Result |
|---|---|
| The group never confirms without the archive (`archive-resumes-if-mandatory`) | Passes, with 1.0 million states. It needs a term above all others: with the archive's term plus one, a forgotten vote gave two leaders one term. |
| A and B detach behind a partition; B falls silent, and A reboots with its disk from before (`archive-resumes-in-partition`) | Loses a commit. This is measurement 3 with the archive in the site that was cut off. |
| The archive hears every detachment (`archive-resumes-beside-leader`) | Still loses one. B holds an acknowledgement that A has forgotten, and confirms the entry when its lease ends, after the survey. |

So the proof covers the time until the last lease ends, one second after A's last message, and a reboot takes longer. The rule is safe exactly if the archive can stop the group, which P forbids.
Requiring that B had been silent long before A only adds one move of the partition to the counterexample. Neither was built, not even behind a switch, because the operator's command already makes that choice and records it.
For the same reason `accept-loss --without` logs a possible loss even if the archive's copy has every known write.

## Four of five

Any commit is on two of any four replicas, so four answers cover it with one bad disk. [The first design](restart-fence.md) stopped at the trap: the
silent replica may lead or campaign, and hold a vote or an acknowledgement that the restarted one has forgotten. It then needs only one more peer.

| Option | Verdict |
|---|---|
| A second round, after the peers have raised their terms | Closes the silent leader's term. A silent candidate can be in any term, which no answer shows |
| Jump 100 terms | No proof, and 10,000 such starts would enter a loss epoch |
| A vector of incarnations in every message, as in diskless crash recovery | Right, but changes the hot path and every message |
| **Each surveyed peer takes over the duty to hear the silent one** | Chosen. It ignores that replica's requests until it has an answer, and then requires a later term. The existing question already makes a leader start one |

Without that rule, Spin finds two leaders in one term after 72,000 states, and a lost commit after 334,000. With it, searches of 0.5 and 2.9 million states pass.
A replica of a group of five starts in that state towards every peer, so nothing has to be stored.

This assumes one bad disk among the rebooted replicas, unless empty logs or records show more. With all five answering, two are still tolerated.

## A fence that lifted too early

Seed 5106 of 500 new ones found an older flaw. A replica resumed from its record, with a peer that had been rolled back to before the last election. Its
required term was then one in which the group had already committed, so it lifted its fence at that term's first entry, and answered stale queries from
before its start. After a partial survey, a follower now needs an entry that the leader has proposed since that start. That takes up to 200 ms more.

## Successors

The survey took an empty successor's answer for its predecessor's. With one bad disk that is right, since the lost machine is that disk. But the group
was waiting precisely because it could not trust the rebooted disk, and a replacement removed that protection silently. A successor now counts as a
missing replica until it has caught up, in the same inequality as above. If both peers are unfenced or have records, nothing changes.

A wiped or quarantined replica of the same generation still counts as the one bad disk. Treating it like a successor would make a power cut that
damages one disk wait for an operator, who is present at a replacement but not at a quarantine.

The refusal in `node replace` is only a courtesy: it cannot see replicas that are down. A flag on that command was considered, and dropped for one
command that also serves a site that will return.

## The decision

`accept-loss --without` treats the named replicas' logs as empty, and starts a [loss epoch](../bugs/replication/loss-guessed-from-terms.md) like any acceptance.
The epoch is above every term of the absent replica, which settles its votes, and the existing rules quarantine its extra commits when it returns.
The record needs no new entry: the first entry of the epoch has the times on both sides of the interval. So decisions of 0.4.0 are listed too.

The audit fails for a period that includes a decision, even if nothing was lost, because no history can show that.

## Cursors after a loss

A cursor was a Raft index, and the group used the lost indexes again. A client that came back at once got "older than the retained history". One that
came back after the log had passed its cursor silently skipped events.

| Option | Verdict |
|---|---|
| Reword the error for a cursor beyond the log | Leaves the silent skip |
| Send the cursor's time with it | Helps only new SDKs, and not a stored cursor |
| Fill the log with empty entries | 250 for each second of the interval, which can be days |
| Rebase the log, as a restore does | Needs a snapshot of the elected log before the election, and breaks the log archive's chain |
| **An offset between index and cursor** | Chosen. The epoch's first timed entry moves the cursor to the value that a restore would take at that time, and the history refuses the range between, as after a restore |

The offset is the difference between a snapshot's two positions, so it is not stored. It needs version 7.

## Two empty disks with records

A script that restarts replicas with old and empty disks stopped with an exception on 0.4.0. It had wiped one replica while the third was down, and
then the third too, before the first had caught up. The group reported "2 of 3 members have no log", although the remaining log had everything and
both voting records proved it. Such a replica no longer counts as empty. A first version compared only positions, and `TestElectedDiskOfAnotherHistoryWaitsForTheOperator`
showed that a longer log of another history then passed. The peer must also have the record's term ID.

## The remaining rollback bugs

With the log archive in place, each expected failure of this family was read again.

| Bug | Result |
|---|---|
| Every holder is rolled back and rebooted; two replicas return to images of their memory | Stay. The archive is one more witness, and cannot be a mandatory one without breaking P |
| Rollbacks without term IDs | Stays, for logs from before version 6 and terms over 1,024 elections ago |
| A returned disk restarts before its quarantine; two acceptances with most clocks ahead | Stay. They stop a group until `accept-loss`, and need four faults or more. No fix was tried |
| A watermark outlasts an acceptance on slow clocks | Stays. Raising the group's time to the lost commit would cure it, but would also adopt the time of a lost history whose clocks were ahead |
| Estimates of a loss that version 4 accepted | Gone with the loss report |

A group that awaits a replica loads the archive's copy first if a witness knows a commit that no running replica has. It still needs the decision:
the archive cannot tell a group that has stopped from one that has gone on without it.

At first, three successors also needed a decision after a complete rebuild. Letting any successor with the archive's copy answer for its predecessor cured that,
and reopened measurement 3 for an archive in the site that was cut off (`fence-trusts-archive-copy`). The copy now stands in only if a majority has lost
its disks. That case trusts the archive and the witnesses like any other rebuild, and `spec/archive.pml` covers it.

Two cases still needed a decision although nothing was lost. `node replace` refused a second destroyed host while the others were loading the copy, and a
successor beside a replica with an old disk was not trusted. If no replica's own log has a commit that the proven copy has, the majority that held it has lost it, so this is the
same case. A first version required every replica to have loaded the copy. That depended on a race: once one has it, the others see no loss and load nothing.
The command also printed its evidence from before the load, and so claimed that confirmed writes were lost.

## Measurements

Four ledgers at 200 cycles/s, round trips of 2, 30 and 30 ms, one run each.

| Schedule | 0.4.0 | Now |
|---|---|---|
| Moving partition | Stops until it heals | Longest gap 1.7 s |
| Power cut, four of five replicas return | Stops | 3.9 s, of which 2 s are the wait for silent witnesses |
| Rollback, then replacement | Silent loss | Refused. After the decision, which takes 3.1 s, 1,506 obligations are lost, and the status and the audit name the interval |

**Tests.** `TestMovingPartitionStopsNoMajority`, `TestSkippedLeaderCommitsNothingWithAForgottenAcknowledgement`,
`TestSuccessorDoesNotAnswerForAnAwaitedPredecessor`, `TestStoredExclusionEnds`, the simulation's moving partition, and on real processes
`TestMovingPartitionStopsNoGroup`, `TestFourOfFiveReplicasResumeAfterAReboot`, `TestAwaitedHostIsReplacedOnlyAfterADecision` and
`TestReplicasDemandADecisionAfterAnUncheckedReplacement`.
