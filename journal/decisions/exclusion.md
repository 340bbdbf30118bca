# Restarting while another member is down

Exclusions were [later removed](fence-without-exclusions.md).

## The problem

The [restart fence](restart-fence.md) made a starting member hear every peer. With one replica down, a restart of a second
stopped the group until an operator acted, even with intact disks and with five replicas. One such stop of 138 s made escrows
and outcomes late.

Call the members A, B and C. B is silent and A restarts. C cannot tell "B died, then A restarted" from "I was cut off, A and B
went on committing, then A lost its disk". So A and B must be unable to commit without C unless C knows it.

## Options

| Option | Verdict |
|---|---|
| An in-sync set in another group, as in Kafka and Vertical Paxos | On three machines every group has one replica on each. With one machine down and a second restarting, the group that holds the record is stopped for the same reason, and a cold start has no base case. It fails in the commonest case. |
| Commit on all in-sync members | The slowest disk sets every latency, and one failure blocks commits until the set has shrunk. |
| A lease: A avoids B for a time after it last heard C | Safety would rest on clock rates, and a slow restart or a restart of both still stops the group. |
| Five replicas, with a second survey round | Leaves the default of three as it was. |
| Raft's membership changes, with B as a learner | The library switches at apply time, which is a commit delay later and is undone by a rollback. |
| **An exclusion in the group's own log** | Chosen. It needs no other group, no clock and no new message. |

Only the last was built.

## The rule

A log entry of three bytes gives each member one of three standings. The last such entry in a member's log is in force there,
committed or not.

| Standing | Is sent entries and vote requests | A fenced member must hear it |
|---|---|---|
| Included | yes | yes |
| Suspended | no | yes |
| Excluded | no | no |

A leader moves a member by one step, and only after the previous step and an entry of its own term have committed.

- B never receives its suspension, which commits without it. Raft's election rule then keeps B from leading, and no member
  with that entry asks B for a vote or an acknowledgement. B is in no quorum.
- B is included again only after a second suspension has committed without it. With three members that takes both A and C.
  So while C's log ends in an exclusion, nothing has happened without C.
- A survey skips the members that the most complete log excludes. A fenced member's log may be a rollback, so it takes an
  unfenced answer or two logs that agree. A and C can therefore restart together, and either can be wiped.

## What it costs

The argument above also shows that no rule has both properties: that A can restart while B is silent, and that A and B can
go on without C's knowledge. While B is excluded, B and A cannot replace a failed C. Nothing is lost if B had crashed, because
B's own survey needs C. It matters only if B was paused or cut off, and C fails before B is readmitted. So a leader excludes a
member at once when its stream ends, and otherwise after 3 s of silence. Readmission takes two Raft rounds.
[exclusion-liveness.md](exclusion-liveness.md) later added a wait for a reconnection, and the agreement of a majority.

Still unavailable: two of three members that fail before the first is excluded, and a wiped member whose only running peer has
also restarted and is fenced. Two disks that are both rolled back into an exclusion that has ended are believed; before, the
silent member would have been awaited. Two lost disks of three were already outside the guarantee.

## Traps

- A snapshot transfer opens the latest snapshot some time after Raft asked for it, which could hand B its own suspension. The
  sender checks the standing after it has opened the snapshot.
- A backup's snapshot may exclude a member, which every restored member would then hold. A restore clears it.
- The first idea for both was that a blocked member does not campaign. It can deadlock: a readmitted member may hold the longest
  log, which a fence then requires, and which still ends in its suspension.
- With five members, a survey that keeps each peer's first answer waits for ever for a member that is excluded a moment later.
- A restarted leader took a peer that it had never heard for one that had just been heard, and readmitted it for 3 s. The next
  restart then stopped the group. Only the test on real processes, which restarts three times in a row, found this.
- A restarted member has no clock reading of the excluded one, and two clocks have no median. It takes an unfenced peer's median.

## Checks

`spec/fence.pml` passes five searches of 0.3 to 1.5 million states, and each of eight removed rules breaks it. The first bounds
(4 entries, 3 terms, 2 restarts together) did not finish in 200 s. With 3 entries, the control that excludes before the commit
passed, so the searches use 4 where that matters. A control that trusted one fenced peer's log also passed, rightly: with one
bad disk, hearing the good one is enough. The flaw is to trust one's own log too.

| Rule removed from the Go code | Scripted tests that fail | Simulation, 200 seeds |
|---|---|---|
| A survey needs an exclusion to skip a member | 4 | 69 fail |
| Readmission goes through a suspension | 1 | not found |
| Nothing is sent to a blocked member | 1 | not found |

The last two need a cut within about a millisecond of a readmission, which `TestOutdatedExclusionDoesNotShortenASurvey` sweeps.
In 600 seeds, 107 fences lifted without an excluded member, 46 of them after a wipe or a rollback.
