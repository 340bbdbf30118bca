# A paying close reported funded debts as unpaid

**Found by** an independent test of the money rules. It also explained an earlier run with 75,455 such debts.

**Symptom.** After a restart of every node during a value date, with a shard that started 35 s late, the final statements had 60,111 amply funded debts as unpaid. The audit passed.

**Cause.** The close paid only the parts that no leg held, and nothing paid them after those legs were refunded.

**Fix and cost.** The cut-off [waits for the open legs](../../decisions/close-drains-legs.md), from state-machine version 8 on. `day verify` and the audit fail a day in which a debtor has both a closing balance and a payable debt.

**Tests.** `open_legs_test.go` in `internal/settlement/closing`. The simulation's closes under faults run that verification.
