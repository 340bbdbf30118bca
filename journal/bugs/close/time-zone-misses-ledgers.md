# A confirmed change of the time zone missed ledgers

**Found by** an independent test of the calendar.

**Symptom.** With one ledger paused, the change succeeded. Later posts on it, and even on healthy ledgers, got the old zone's due time for good, and were netted 25 hours early.

**Cause.** The gateway only logged a failed publication, and one silent ledger used up the timeout of the whole publication.

**Fix.** A change of the zone is refused while a ledger is down. Ledger 1 marks a new zone as partial until all have it, and no change of the schedule succeeds until then. Each call has its own timeout.

**Rejected.** A lease on the zone would let the change succeed, but would stop dated posts whenever its renewal fails.

**Cost.** The zone cannot change during an outage. A schedule that keeps the zone still can.

**Tests.** `TestChangeOfTimeZoneNeedsEveryLedger` and `TestZoneIsPublishedOnlyOnceEveryLedgerHasIt`.
