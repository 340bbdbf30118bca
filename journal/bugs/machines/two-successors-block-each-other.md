# Two successors in a group of five were never moved back

**Found** by an independent test of growth and repair.

**Symptom.** Two machines were replaced together, and a third rebooted. All returned with their data, and every group stayed fenced.

**Cause.** A controller withdrew no successor beside another, because a withdrawal on an outdated observation loses a log, and a group tolerates one such loss.

**Fix.** It withdraws one in each change, on a new observation, while the successors are a minority. The first withdrawal lets a group of five resume.

**Cost** (from the code, not measured). One more change of the configuration for each withdrawn successor.

**Tests.** `TestTwoSuccessorsOfFiveReplicasAreWithdrawnInTurn`.
