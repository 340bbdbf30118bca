# `day close` waited without end for a ledger of another currency

**Found by** reading the command during the fix of [its wait for lost legs](waiting-leg-stops-closes.md#the-readers-still-waited), and then reproduced on real processes.

**Symptom.** A USD ledger had settled a trade with a CHF ledger, which then went down on the cluster's first day. `day close` had printed nothing after 180 s. The close itself was unaffected.

**Cause.** The API did not say whether a `FENCED` ledger was being sealed or was waiting. The command guessed that only a ledger with the currency of an absent one could wait. A trade crosses currencies.
The same guess missed a paying close in which every reachable ledger has a cycle in doubt, and gave up after 10 s on a ledger of that currency whose statements were only slow.

**Fix.** A gateway holds a lease on a day while it builds the statements. With `allow_partial`, a day has `is_stalled` if it lacks a ledger, and every active ledger is closed, or fenced without a lease.
The command prints its partial answer after 30 s of that. The comparison of currencies is gone.
An independent test showed that the first version also gave up on two healthy ledgers whose leg stayed open for 85 s. A day is now not stalled before the first timeout of a leg that its cut-off awaits.

**Rejected.** A fixed timeout for every fenced ledger would end the command during a large ledger's statements. The earlier 10 s are too short for the new rule, because a closer spends two query timeouts on a shard that is down before it takes the lease.

**Cost.** One field in `BusinessDay`. If a ledger waits for another of its currency, the command returns 20 s later, after 50 s in one run. A paying close with a cycle in doubt also waits for its first timeout. On the first day, each gateway holds the lease once, for 15 s, before it knows of the trade.
The gateway sees the leases of the requested day and the one before it, so the command can give its partial answer early while a still earlier day is being sealed.

**Tests.** `TestCloseReturnsWhileALedgerWaitsForItsTradeWithOneThatIsDown` and `TestDayIsStalledOnlyWithoutAStepInProgress`.
