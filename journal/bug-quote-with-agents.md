# A deposit clears less than its quoted lower bound

**Found by** an independent test of funding advice, on real processes.

**Symptom.** A deposit can clear less than its quote if a party of its cycles has no mandate.

**Cause**, from reading. `firstRoundWidth` models neither the rounding of the remaining cash nor a probe.

**Open.** It has neither a fix nor a test yet.
