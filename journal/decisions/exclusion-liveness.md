# Exclusion must not cost a healthy majority its quorum

Exclusions were [later removed](fence-without-exclusions.md).

## The problem

Call the leader A and the followers B and C. C fell silent, and 100 ms later B's stream to A was reset. A still counted C as
responsive and suspended B. The entry could not commit, but [is in force at once](exclusion.md), so A and B had no leader
until C returned. The model checked only safety, and the simulation checked liveness only after every fault had ended.

Scripted tests showed three more ways into the same state:

- B's stream is reset while C is healthy, and C fails before B has reconnected.
- Only the link between A and B is cut. A excludes B and then fails, although B and C heard each other throughout.
- C's disk hangs while B is paused. C answers heartbeats, so A suspends B, and the entry never commits.

## Options

| Option | Verdict |
|---|---|
| A shorter test of responsiveness | Narrows the first case and leaves the others |
| The leader withdraws a suspension that has not committed | Only its author knows that no exclusion followed it, so a follower that holds it stays bound. It also changes the safety rules |
| Exclude only after a stream has ended | A lost machine is silent, so a restart of a second member would stop the group again |
| No exclusion | Complete liveness without restarts, but any restart while a member is down stops the group |
| **A majority must find the member absent** | Chosen. It only restricts when a suspension is proposed, so the safety argument is unchanged |

Only the last was built.

## The rule

Answers to the periodic questions list the members that the sender finds absent. A witness counts if it answered a question,
and acknowledged an append, after the absence began on the leader. Two majorities overlap, so a member is never suspended
while it is in contact with the rest of some majority. The end of a stream makes a peer absent only after 300 ms, during which
it is asked every 50 ms. The old test for a responsive quorum is gone: it also held back the last step of a readmission.

The cost is that a crashed member is excluded after 300 to 500 ms, where it took two Raft rounds. A second member that restarts
in that time waits for the first. Members of earlier versions report no absence, so a new leader suspends nobody until a
majority has been upgraded.

## What remains

B is silent to both A and C for 3 s and is excluded, C fails, and B returns: A and B wait for C. If they went on, C could not
tell that from the case in which B never returned, and would let a wiped A skip B and lose their commits. The model has both
sides: `fence-waits-for-readmission` and `fence-includes-before-commit`.

## A follower that starved

Raft recovers a full in-flight window with an empty append, which the follower rejects. Empty appends that raised the commit
index were dropped as redundant, and under load every one does. Appends withheld from an excluded member filled the window,
but so does any loss of 16 MiB. An empty append is now dropped only if the follower has been offered the whole log.

## Checks

The model's `is_live` holds in three searches of 0.2 to 1.0 million states, and fails after 11,287 states without the rule. The
simulation follows every smallest majority during the faults: while it is connected, no log may block one of its members, and
it must commit every 6 s. With the old rule, 31 of 100 seeds fail.
