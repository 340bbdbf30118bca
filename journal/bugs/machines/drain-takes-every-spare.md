# A drain took every spare

**Found** by an independent test of open leads.

**Symptom.** A drain of five nodes put three and two on two spares. The next dead machine was not repaired.

**Cause.** Each node went to the emptiest machine, and a repair needs an empty one.

**Fix.** The state records the spare that a drain has taken, and later nodes go there if they may. Preferring any used machine instead would have doubled a running machine's load.

**Cost** (from the code, not measured). The stored state names the drain's spare.

**Tests.** `TestDrainTakesOneSpare`.
