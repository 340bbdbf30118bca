# `explain` gave false shortfalls and causes

**Found by** independent tests of the ledger's rules and of the console.

| Symptom | Cause | Fix |
|---|---|---|
| A shortfall of a member that needed no funds | With no fundable route, each hop took its lowest ledger | The ledgers with the fewest unfunded payers |
| A deposit of the shortfall settled a part | Only payers without any cash had one | Every payer that does not cover the cycle has one, and a member is told that another party may limit it |
| A deposit settled nothing | A lack of funds hid a suspension or a pause at a later hop | Those are named first |
| A deposit went to an older debt | Not stated | The message says so if the pair has other debts |
| `SCHEDULED` for good | A back-off was tested only for payers | Also for payees |
| `NO_CYCLE` for a chain on hold | A debt that was held while reserved was forgotten | It is kept aside until a leg of its pair returns or is claimed |
| "No chain of debts", with one in another currency; one of two holders | The messages | Reworded |

**Cost.** `ExplainedHop` has the new field `may_lack_funds`. It uses funds rounded to three binary digits, because an exact
comparison with the caller's own debt would reveal a balance. A member can therefore read "may" when the funds just suffice.

**Left** at first: [explain-misses-debts.md](explain-misses-debts.md).

**Tests.** `finder/explain_cause_test.go`, which deposits the shortfalls, and `TestExplanationStatesWhatLimitsADeposit`.
