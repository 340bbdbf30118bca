# The audit excused the split of a guarded cycle

**Found by** an independent review of the checkers.

**Symptom.** The audit passed a guarded cycle with a claimed and a refunded leg if the loser had been made to deviate, even when the
refund preceded that leg's timeout.

**Cause.** The audit had begun to accept a guarded refund from the first timeout on, but kept the excuse that is meant for unguarded cycles.

**Fix.** Every split of a guarded cycle fails `all_or_nothing`.

**Cost.** One byte for each leg update that the audit queues.

**Test.** The case "guarded refund before a deviating payee's timeout" in the audit's `corruption_test.go`.
