# A crash just after an acceptance fenced a group of one again

**Found by** an independent test of `cluster accept-loss`.

**Symptom.** After a successful command and an immediate `SIGKILL`, the member reported the same loss, in 2 of 26 runs.

**Cause.** The fence lifted at the first entry of the new term, which has no time. No log reached the time of the lost commit yet.

**Fix.** A member that has accepted a loss stays fenced until it has applied a later entry with a time.

**Cost.** The command waits for one more entry.

**Test.** `TestFenceLiftsAfterAnAcceptanceOnlyWithATimedEntry`.
