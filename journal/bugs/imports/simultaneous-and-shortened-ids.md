# Simultaneous imports, and IDs that had lost digits, posted a debt twice

**Found by** reading the [look-up of spellings](../../decisions/id-spellings.md), and an independent test of imports.

**Symptom.** Three simultaneous imports of 20,000 rows in three paddings posted 45,604 debts. A repeated import posted `2027.1` beside `2027.10`, and a rounded 16-digit ID if its file had an intact one.

**Cause.** Nothing tied a post to its earlier look-up, and that covered only leading zeros.

**Fix.** See [simultaneous imports](../../decisions/id-spellings.md#simultaneous-imports) and [lost digits](../../decisions/id-spellings.md#ids-that-have-lost-digits).

**Cost.** A padded row stores a second used ID. Numeric IDs take up to 0.6 s more for 200,000 rows, and decimal ones 2.4-3.1 s more.

**Test.** `TestImportsThatHaveResolvedAtTheSameTimePostOneSpelling`, `TestResolvedPostRepeatsAConcurrentOneWithOtherLeadingZeros`, `TestQueryFindsTheEqualDebtOfAnIDThatHasLostDigits`, `import.txtar`.
