# Commands and pipelines misreported or never ended

**Found by** an independent test of the clients, and a review of the known issues.

| Symptom | Cause | Fix |
|---|---|---|
| A pipeline or an import never ended on a retired ledger | `IsVerdict` excluded every `UNKNOWN_LEDGER` | The ledger's stored one is a verdict |
| `account settings` applied a change and reported `PERMISSION_DENIED`; so did other repeated writes | The state was read afterwards | Without `read`, print the write's result or the notice |
| A repeated `account settings` looked new | `duplicate` was ignored | Print the notice |
| A `watch` ended with its token | Only the agent and the relay renewed | All of them do, and a watch reopens |

**Cost.** The two kinds of `UNKNOWN_LEDGER` differ only in their wording, which is frozen for stored results. A new code would have broken programs that test for this one.

**Test.** `TestRejectionByARetiredLedgerIsAVerdict` and `TestOperatorCommands/token_commands`.
