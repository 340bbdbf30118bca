# The instructions after a refused acceptance were wrong

**Found by** an independent test of the [comparison of logs](accepted-loss-joins-logs.md).

| Symptom | Cause | Fix |
|---|---|---|
| With mixed builds, the refusal named the upgraded member's log as the reference, even if it was the shortest | A build of version 4 reports no last term, which counted as 0 | The refusal names the members that cannot compare, and no reference: `TestRefusalNamesNoReferenceLogIfATermIsUnknown` |
| "Upgrade first" failed with `cluster restart` | That command needs a leader | The manual says to restart each process |
| "Repeat the command" exited with 1 after the returned disk was discarded | The evidence had gone with the disk, and the group had resumed | The manual and the refusal say to repeat it only while the loss is reported |

Two tests proved less than their names. `TestAcceptanceIsRefusedUntilADivergedHistoryIsDiscarded` now uses histories of one term, and requires each member to
refuse a comparison from before the disk's return. Each of the two exemptions from a quarantine by digests now has a test that fails without it.
