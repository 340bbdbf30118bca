# A switch after an interrupted addition of an authority locked the operator out

**Found by** an independent test of the operator's tools on a full file system.

**Symptom.** `rotate --authority add` failed after it had written the new key. `switch` was then accepted, replaced the signer with one
that no bundle had, and every later command failed with `certificate signed by unknown authority`.

**Cause.** The step compared each node with the files last written for it, and those were still the old ones. The
[fix for an interrupted switch](interrupted-authority-switch.md) had covered only the following step.

**Fix.** `switch` is refused unless the operator's bundle and every node's have the successor. Repeating `add` completes it. No cost.

**Test.** `TestAuthoritySwitchWaitsForInterruptedAddition`.
