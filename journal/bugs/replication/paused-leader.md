# A leader's pause at two moments outlasted itself

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| An independent reading of the client | Clients stayed on a leader that was paused in its re-election, until their connection timed out | It claimed the term that it sought. The others elected a successor in that term or an earlier one, and clients follow the highest | It claims the last term that it has won |
| The simulation, seed 70503 | A new group never started, after a pause just after its first election | After a pause, a leader [awaits unfenced peers](deposed-leader-hides-rollback.md). Those of a new group stay fenced until it logs an entry | A peer that has completed its survey confirms the term too |

**Cost.** None.

**Tests.** `TestLeaderThatIsPausedInItsReelectionClaimsNoTermOfItsSuccessor` and `TestNewGroupStartsAfterAPauseOfItsFirstLeader`.
