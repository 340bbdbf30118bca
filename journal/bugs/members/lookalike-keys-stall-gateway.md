# One member's unknown names took all of a gateway's processors

**Found by** an independent test of the gateway's fixes.

**Symptom.** A member posted to unknown names made of U+FDFA, within its rate limit. Other members' transfers failed, also
after it had been revoked.

**Cause.** Each message computed the names' look-alike keys on a goroutine of its own, which did not stop with its call.

**Fix.** A caller computes keys on one goroutine at a time, and stops when its call ends.

**Cost.** One caller's concurrent new names wait for each other.

**Test.** `TestLookalikeKeysWaitForTheCallersSlot`.
