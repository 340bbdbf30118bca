# The first loss report undid a later change of members

**Found by** a review of `cluster reapply`.

**Symptom.** A report added a member to a restored cluster, where it was then removed. After a second restore of the backup, which needs both
reports, it was a member again. A member that had returned after its removal was removed again in the same way.

**Cause.** The second report had only the difference from the backup, in which the two changes cancel out.

**Fix.** The report of a restored cluster reads its `reapplied-members.json`. It lists the reversal of each change that no longer holds, and
marks the others as done, so the order of the two reports does not matter.

**Cost.** `loss.json` has the new field `superseded_by_kind`.

**Test.** `TestFirstLossReportUndoesNoLaterChangeOfMembers`.
