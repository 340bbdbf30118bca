# Two guards of tokens had gaps

**Found by** an independent test of the clients.

**Symptom.** 400 concurrent `IssueToken` calls gave a member 104 tokens. A token with only `read` cleared its member's flag `unresponsive` through `ListOpenLegs`.

**Cause.** The gateway counted before it recorded. Only the stream checked `MayLockLegs` before it reported an agent.

**Fix.** The registry counts when it records. Both calls check the permission.

**Cost** (from the code, not measured). The registry counts a member's tokens at each new one.

**Test.** `TestConcurrentIssuesKeepTheLimitOfTokens`, `TestCallsOfAnAgentAskForAProbe`.
