# The console blamed a ledger or shard while the finders were down

**Found by** an independent test of the clients.

**Symptom.** With only the finders down, a member's page said "A ledger or a coordinator shard does not answer."

**Cause.** That was the text of every `UNAVAILABLE`, also for funding advice and explanations, which a finder gives.

**Fix.** Those errors name the finder, and the default text names no role.

**Cost.** None.

**Test.** `TestConsoleNamesTheFindersWhileTheyAreDown`.
