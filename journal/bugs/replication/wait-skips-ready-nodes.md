# The wait for readiness missed a node that stopped meanwhile

**Found by** an independent test of the operator's procedures.

**Symptom.** `cluster status --wait 1m` exited with 1 after 4 s if a ready node restarted during the wait.

**Cause.** `WaitUntilReady` did not poll a node again once it was ready. `cluster restart` uses the same wait before it stops a member.

**Fix.** Every node must be ready in the same poll.

**Test.** `TestWaitUntilReadyPollsAReadyNodeAgain`.
