# An audit's default period expired while it waited for a ledger

**Found by** an independent test of the audit, with `history_retention=100s` and one ledger paused.

**Symptom.** The audit ended with `CURSOR_EXPIRED`, instead of a report on the other groups.

**Cause.** The period's start was computed from the time before the waits for the status and the list of days. Those used up its margin, a tenth of the retention.

**Fix.** The start is computed after those waits. It also allows for the follower's own status request, which takes as long as the first. Without that allowance, 1 of 4 audits still failed on a busy machine.

**Cost.** Nothing measurable: no request is added. The period starts later by the length of the waits.

**Test.** `TestDefaultPeriodAllowsForTheWaitForAnUnreachableLedger`.
