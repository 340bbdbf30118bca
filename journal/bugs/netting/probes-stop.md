# A member's probes stopped for good

**Found by** a reading of the finder's code, and then shown on its ledgers' state machines.

**Cause.** After 80 s, the next probe waits for a gateway to clear the account's `unresponsive` flag. A gateway does that only if
a ledger has set the flag and answers. A miss that only the shard reported, or a ledger that went down, left nothing to clear.

**Fix.** The finder tracks which ledgers have the flag. While none of them is usable, it probes every 15 s.

**Cost.** A vanished member's partners hold one minor unit for `lock_timeout` more often during such an outage.

**Tests.** `TestProbesContinueAfterAMissThatNoLedgerRecords`, `TestProbesContinueWhileTheLedgerOfTheMissIsDown`.
