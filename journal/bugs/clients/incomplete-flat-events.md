# Flat events lacked a cancellation or a reference

**Found by** an independent test of the clients.

**Symptom.** A debt that was cancelled during a cycle, which was then refused, stayed owed in both parties' books. A payment past `history_retention` arrived without its reference.

**Cause.** A leg that ended without a claim had no flat event, although its release lowers a cancelled debt. The gateway's window outlasted the history, and a missing debt was ignored.

**Fix.** Such a leg gives `obligation.cancelled` for each debt that gets no remainder back. For a missing debt the gateway asks the history, which answers `CURSOR_EXPIRED`.

**Cost.** One look-up for such a leg. Its event has no `value_date`.

**Test.** `TestFlatEventsHaveTheTotalOfADebtThatIsCancelledDuringARefusedCycle` and `TestExpiredPaymentInTheWindowGetsCursorExpired`.
