# A saved file was posted or deposited again

**Found by** an independent test of the vault and imports.

**Symptom.** IDs without their zeros were posted again if a reference had changed too, if they had 16 digits, if they awaited an approval, or if the sample missed them. So were `="000301"`, `1.23456789E8` and a single rounded 16-digit number.

**Cause.** Each check had a limit of its own.

**Fix.** See [the decision](../../decisions/id-spellings.md). The reader refuses both numbers that have lost their form.

**Cost.** A query for every numeric ID: on 3 cores, 200,000 such rows took 3.8 to 6.0 s instead of 1.0 to 1.5 s (six imports each). One in ten files whose only long ID has 16 digits is refused.

**Test.** `TestQueryResolvesTheSpellingOfEveryKindOfDebt`, `TestImportedDepositRepeatsEverySpellingOfItsID`, `TestDepositWithAnIDThatHasLostDigitsIsRefused`, `import.txtar`.
