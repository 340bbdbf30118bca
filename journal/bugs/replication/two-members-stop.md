# A group stopped although a majority was running

**Found** in the project's own records, and shown on real processes by two independent tests.

**Symptom.** One member of three died as a second restarted, and the group took no write until the first returned. A group of five
stopped with four running.

**Cause.** A starting member cannot tell whether its disk is current, so it had to hear every member that was not
[excluded](../../decisions/exclusion.md), and an exclusion needs a quorum.

## Fix

A member keeps a **voting record** in `/dev/shm`, and writes it before each message: its term, and the last entry that it has
acknowledged. These are the two bounds that a survey takes from the peers, so the fence and its rules are unchanged. The record is not
compared with the disk. A wiped member uses it too, and votes only for a log that covers it. A leader records its commit index, not its
log, whose tail no follower may have.

A record is out of date if its member has since run without it. Such a run has had to survey its peers. So each record has a random ID,
members keep their peers' IDs in their own records, and a record counts only if a majority confirms it. A peer that is excluded may have
missed that run, but no majority consists of such peers and a member whose log does not block them.

Two members whose wall clocks differ by over 30 s, and that have no steady clock, still wait for the third. A crashed member is now
excluded after 3 s like a silent one, so that two overlapping restarts of processes stop nothing.

`spec/fence.pml` passes with records that are kept, lost and outdated, beside exclusions and two rollbacks, and loses a commit or has two
leaders when any of three new rules is removed. The simulation's liveness check now includes restarted members.

## What cannot be fixed

Call the members A, B and C. One disk may be rolled back or lost, and no commit may be lost with it.

1. **A reboots while B is silent and not excluded.** In E1, B has crashed and A's disk is intact. In E2, A and B have committed while C was
   cut off, and A's machine was then restored from a snapshot. A and C have the same disks and memories in both, so they must wait in E1.
2. **A and C reboot while B is excluded.** In E2, B was readmitted and holds a commit, and both machines were restored to the time of the
   exclusion. That is two disks, but going on would [ignore the third](two-disks-lost.md).
3. **B returns after its exclusion, while C is silent.** Suppose that A and B go on. In E1, C is only cut off, they commit, B falls silent
   again and A's machine is lost. In E2, B has never returned, and A's machine is lost. C and A's empty successor see the same. They must
   wait in E1, so they wait in E2.

So for an absence of a given length, a group has only one of two properties: the absent member can replace a second one that fails (3), or a
second one can reboot or be replaced without it (E2). The time of the exclusion is the border between them.

**Not kept.** An exclusion after a minute was built, and passed the same checks. The absent member then replaced a second one throughout
that minute. But the documented replacement of a machine, 5 s after the failure of another, would wait for that other one, and so would a reboot or a
container's restart. That withdraws a promise. The border stays at 3 s; it is the constant `exclusionTimeouts` of package `replica`.

## Cost

- One write to a file in memory for each acknowledgement and each commit, and 4 KiB of `/dev/shm` for each replica.
- A reboot or a replacement between 0.3 and 3 s after another member's crash now waits for that member.
- Until a group runs version 5, two members that restart together wait for an excluded third.
- New fields in the survey, which earlier builds ignore.

**Tests.** `TestTwoRunningMembersCommit`, `TestRecordKeepsAnOldDiskFromSkippingTheHolderOfACommit`,
`TestStartWithTwoDifferentClocksAwaitsTheThird`, and on real processes `TestTwoMembersRestartAsTheThirdFails`.
`TestKnownIssueTwoRunningMembersCommitAfterARebootOrAnExclusion` has the three cases above.
