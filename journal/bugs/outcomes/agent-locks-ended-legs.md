# An agent's locks queued behind those of aborted attempts

**Found by** an independent test of the agent, in which a ledger showed no lock during a burst of 20,000 to 30,000 cycles without a fault.

**Symptom.** With a `commit_delay` of 1 s, a burst of 10,000 cycles through one agent settled none: all were refused with `PARTICIPANT_TIMEOUT`.
The agent logged about 20,000 locks of released legs.

**Cause.** The agent decided on a call before it waited for a slot, and sent it whatever had happened since. A cycle's first attempt is aborted
if a payer locks for itself, so the locks of second attempts queued behind a whole burst of obsolete ones.

**Fix.** A call checks its legs again when it gets its slot. A lock is dropped if either leg has ended, and a claim if its own leg has.
The same burst now settles about 4,000 cycles. The rest exceed the agent's capacity: 2,016 locks in each round trip, within `lock_timeout`.

A burst of 30,000 cycles over 12 ledgers depends mostly on the free CPU time, and a ledger can still get no lock in it. In alternating runs on 32 cores
with a load average of 70, it settled 19,525 to 30,000 before the fix and 17,970 to 30,000 after it. At 130 to 230, it settled 0 to 11,119 and 0 to 28,802.
Both builds briefly held up to several hundred file descriptors; whether concurrent dials contribute was not investigated.

**Cost.** One more acquisition of the agent's mutex for each call.

**Test.** `TestAgentDropsQueuedCallsForEndedLegs`.
