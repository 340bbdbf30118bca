# `--from-now` skipped the events during the relay's first calls

**Found by** an independent test of the clients and connectors.

**Symptom.** With its gateway paused for 8 s, a new relay never delivered the deposits of that period. With an operator's token, one paused ledger had that effect on the others.

**Cause.** The relay read the clock after three calls to the cluster, because the cursor file needs their answers: the participant and the number of ledgers.
A run that ended in one of them stored nothing. `cycle watch` also started after its first call.

**Fix.** The relay saves its start before any call, and adds the other fields once it has them. A later run without `--from-now` ignores a file that has only a start, so a mistyped command
hides no past event. `cycle watch` passes its own start to `FollowAllCyclesSince`.

The same test found cursor files with an entry of `started_cursors` but no cursor. The next run can resolve the start to a later cursor, and would take the entry for an undone one.
A ledger's first batch has no events, so its cursor is now saved with that entry.

**Cost.** One more write of the cursor file at the first start, and up to one for each ledger.

**Tests.** `events.txtar`, `TestFollowAllCyclesSinceHasAnOutcomeFromBeforeItsCall`, `TestStartIsSavedAsACursorBeforeTheFirstDelivery`. The last fills the queue itself,
because 60 starts against a real cluster never had both batches in one delivery.
