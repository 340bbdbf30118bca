# A paused node accepted a write

**Found by** `TestDeadLedgerAffectsOnlyItsOwnRequests`, once, on a busy machine.

**Symptom.** A ledger committed a write that was sent after the `pause` fault had started.

**Cause.** The supervisor returned once it had sent SIGSTOP. A process runs until one of its threads has taken that signal.

**Fix.** On Linux, the supervisor waits until the child has stopped.

**Cost.** None that was measured.

**Test.** `TestPauseReturnsAfterTheChildHasStopped` failed in 5 of 5 runs without the fix.
