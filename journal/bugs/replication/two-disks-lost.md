# Two lost disks of three gave an old balance

**Found** in the project's own records, and shown on real processes by an independent test of the storage.

**Symptom.** Two members confirmed a deposit while the third was down, and were then wiped or rolled back. A balance of 1000 read
100, and every node was ready.

## Causes and fixes

| Cause | Fix |
|---|---|
| A survey believed an exclusion that two fenced logs had. Both can be rollbacks, while the skipped member holds the commit | A fenced log's exclusion does not count. Two members that restart together rely on their [voting records](two-members-stop.md). `spec/fence.pml` loses a commit with the old rule |
| Two empty members elected the third log, however old | A majority without logs stays fenced. A member that a marked log excludes does not count, as it had no commit of its own |
| A member forgot that a peer had applied more, once that peer restarted without it | Members keep and pass on the latest time that they know to be committed. Some log must reach it |
| A group that is rolled back as a whole equals its own past | When a majority is fenced, it asks nodes outside the group for such a time |

`cervane cluster accept-loss` ends the refusal.

The evidence is a time and not a log position, because other ledgers already store it as a watermark, and because a group that
refuses stamps no entry, so the comparison stays valid.

**Not kept.** Believing no fenced log at all was built first. It stopped a group whenever two processes restarted together
while the third member was down, which the previous release survived. Watermarks alone are up to a second old, and so miss the deposit of the test that showed the bug. Each batch of
replies therefore carries a time, which makes the gateway that confirmed a write its witness. Keeping the longest *log* that a
survey has ever heard was rejected on paper: its tail may be uncommitted, and one bad disk could then stop a group.

## What cannot be noticed

Let E1 be a run in which a write is confirmed, and every disk and process that has learned anything later than the previous entry
is then rolled back, restarted or cut off. Let E2 be the run in which the write was never sent, with the same restarts and cuts.
Every reachable node has the same state in both, and the group must serve in E2, so it serves in E1. Only the client knows more.

A first fix stopped short of that bound in three ways, which [a second one](rollback-witnesses.md) closed.

## Cost

- Two members whose machines reboot together while the third is down wait until it returns or is replaced. Before, they went on
  if it was excluded.
- Two wiped or quarantined members need an operator, even if the third has everything. So does one, while another has
  not received its first entry yet. The simulation found that in 2 of 1,000 seeds, and now accepts the loss in that state only.
  Believing that member's permit would also believe two machines that were set up again from old files.
- A start of a majority takes one more round trip with a handshake with every other node, and 2 s if a witness is silent.
- New fields in replies and surveys, and one new service. Members of release 0.3.0 ignore them, and their logs are not checked.

**Tests.** `TestTwoRolledBackLogsDoNotSkipTheMemberWithACommit`, `TestEmptyMajorityStaysFencedUntilTheLossIsAccepted`,
`TestEvidenceOfACommitOutlastsThePeerThatGaveIt`, `TestWitnessRevealsARollbackOfEveryMember`, and on real processes
`TestRollbackOfEveryMemberIsNoticed`.
