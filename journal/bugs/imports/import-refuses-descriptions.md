# An import refused ordinary descriptions and addresses

**Found by** an independent test of [the previous fix](import-misses-multiword-dates.md), which caused it.

**Symptom.** A file with `5 pallets order 2031` or `Noorderlaan 12, B-2030 Antwerpen` in an unused column was refused for a future date.

**Cause.** Any number, up to four words and a year counted as a date, anywhere in a cell.

**Fix.** That rule needs a date header, or a known ordinal suffix, preposition or compound month in the cell (`multiwordDateSyntax`).

**Rejected.** Applying it to whole cells would refuse `5 pallets order 2031`, after a date word `pay 1 year licence 2027`, and with any known
month `10 hours consulting September 2027`.

**Cost.** Without a date header, an unknown phrase such as `15 de setembre del 2027` is missed, as it was before that rule.

**Tests.** `TestSeveralOrdinaryWordsBetweenNumbersAreNoDate`, and the expected failure `TestKnownIssueDueDateInTheFormOfOtherDataIsRefused`.
