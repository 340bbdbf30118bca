# A gateway reported a closed day as `CUT_OFF`

**Found by** reading the code for [another bug](day-phase-decreases.md).

**Symptom.** After `cluster add ledger`, a gateway that had not yet read the new settings reported `CUT_OFF` for a day that was `FENCED` or
`CLOSED`, and so would answer that the day has no statements. Only the test shows it: a running gateway polls the settings every second,
and one that starts with an outdated cluster file exits.

**Cause.** `mergeDay` limits a day's phase to `CUT_OFF` if the gateway cannot read all of its ledgers. That keeps a closer from finishing
the day, but clients got the same value as the day's phase.

**Fix.** `ReadCalendar` fails with `UNAVAILABLE` if a day covers more ledgers than the gateway knows.

**Rejected.** The known ledgers' phase would report `CLOSED` before the added ledger has its statements.

**Cost.** Until it has the new settings, such a gateway also refuses `CloseDay`, and the statements of earlier days that it has not cached.

**Test.** `TestCalendarIsUnavailableIfDayCoversUnknownLedger` in `internal/settlement/closing`.
