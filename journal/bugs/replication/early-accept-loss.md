# `cluster accept-loss` succeeded and left the group fenced

**Found** by an independent test of the witnesses on real processes.

**Symptom.** The command ran when one member reported a loss and the others did not yet. It exited with 0, and the others then stayed fenced.

**Cause.** It sent one acceptance to each member, and a member without a loss ignores it.

**Fix.** It repeats the acceptance while any member reports a loss and all answer, until all are unfenced in one term.

**Cost.** The command waits for the group to catch up, and fails after a minute.

**Test.** `TestAcceptanceCoversAMemberThatDetectsTheLossLater`.
