# A member learned another's exact balance

**Found in** the project's own records, and shown by an independent test of permissions.

**Symptom.** A member posted a debt and cancelled it 0.3 s later. One cycle settled with the victim's rounded funds, and a refused
one had the exact rest as its amount.

**Cause.** Once a cycle was locked, the finder followed it with one for the exact remainder, which could still be retracted.

**Fix.** That cycle is gone. The rest follows in cycles that are rounded like any other. A member that pays every cycle until the
account is empty still learns the sum, which no netting can hide.

**Cost.** With scarce funds an account needs more cycles to be emptied. An earlier measurement of the two variants had 1.64 cycles
for each discharged debt instead of 1.35; it was not repeated.

**Test.** `TestRemainderFollowsOnlyALockedCycleAndIsRounded`, which replaces the test that demanded the exact cycle.
