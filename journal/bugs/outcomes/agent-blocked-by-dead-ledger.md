# One dead ledger stopped an agent on every ledger

**Found by** an independent test of the SDK and the agent.

**Symptom.** With over 4,096 locks due on a ledger that died, the participant's cycles on healthy ledgers were refused until it returned.

**Cause.** Calls to the dead ledger took every slot, and the stream's handler waited for one. It therefore never saw the events that end those calls.

**Fix.** The handler never waits. Each call waits for a slot itself, and one ledger gets at most half of those that the other
ledgers leave. Each ledger also has one reserved slot. A first fix gave a ledger half of all slots; a review noted that two dead ledgers took both halves.

**Cost.** One ledger has 2,016 concurrent locks instead of 4,096. Each dead ledger with that many calls can halve the rest, until it is [throttled](agent-starved-by-many-dead-ledgers.md).

**Tests.** `TestDeadLedgerHoldsNoLockOnAnother`, `TestTwoDeadLedgersHoldNoLockOnAnother` and `TestEveryLedgerGetsASlotWhileAllOthersAreDead`.
