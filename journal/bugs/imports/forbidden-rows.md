# A row that its token could not post stopped an import, or was never posted

**Found by** an independent test of imports. No release has either bug.

**Symptom.** One urgent row stopped the import of a token without `funds` after 500 of 2,000 rows, at every repetition. A large row of a token that another token had issued was reported as a rejected approval, and a proper token's import then skipped it.

**Cause.** The look-up of IDs failed its whole batch for one refused item. The ledger stored only the code `PERMISSION_DENIED`, which a second operator's rejection has too.

**Fix.** A refused item resolves to its own ID, and its post then gets the error. The used ID records a refusal of the token as such, and the import gives that row a new attempt.

**Cost.** Nothing measurable: both change only the path of a refusal.

**Test.** `approval.txtar`.
