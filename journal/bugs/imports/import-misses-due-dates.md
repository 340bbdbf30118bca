# An import missed or misread due dates

**Found by** an independent test of the command line and its files.

**Symptom.** An unused column with `15/04/27`, `20270415` or a serial number did not stop the import, so the debts settled months
early. `10.25.2028` and `11.01.2028` in one column were read in different orders. `--date-order ymd` was ignored for `28-Mar-15`.

**Cause.** An unused date counted only if every reading was in the future, and digits never did. Contradictory rows fell back to
each cell's usual order. A month's name had one layout.

**Fix.** One future reading is enough, unless `--date-order` or the column's other rows exclude it. Numbers count if most of the
column is dates within ten years; an independent test of the fix got past a demand for all of it with one `00000000`. After a contradiction, every date with two readings is refused.

**Cost.** More files need `--column value_date=`: `31/12/26` can be read as 2031-12-26.

**Test.** `TestDueDatesAreNeverMissed`.
