# Eight dead ledgers starved an agent's locks on healthy ledgers

**Found by** an independent test of the [first fix](agent-blocked-by-dead-ledger.md).

**Symptom.** 8 of 10 ledgers were killed with 2,500 locks due on each. For 15 s, 321 to 600 of 600 cycles on the other two were refused with `PARTICIPANT_TIMEOUT`.

**Cause.** Each dead ledger halved the free slots, down to one, and a call kept its slot through the SDK's 15 s of retries.

**Fix.** When a responsive ledger has queued calls, each ledger without an answer for 1 s is throttled to its 8 oldest calls until its
next answer. Its other calls are cancelled and queued again. 63 dead ledgers so hold 504 slots, and the last ledger gets 1,764.
The timeout doubles for a ledger that is only slow, so that its calls are not cancelled repeatedly.

**Options not run.** Cancelling a lock when its other leg is released frees no claim, and no lock whose two legs are on dead ledgers.
A static share is only 64 slots for each of 64 ledgers.

**Cost.** A healthy ledger's calls can still queue for the first second of an outage plus one round trip; a `lock_timeout` near that can refuse
those cycles. It takes longer if the dead ledger's timeout had doubled. A throttled ledger needs one more round trip when it recovers, and
receives the cancelled calls twice. Both calls are idempotent.

**Tests.** `TestDeadLedgersReleaseSlotsToAHealthyLedger` (15.1 s of virtual time without the throttle, at most 1.1 s with it),
`TestSlowLedgerIsNotThrottledWhileSlotsAreFree` and `TestSlowLedgerIsNotThrottledRepeatedly`.
