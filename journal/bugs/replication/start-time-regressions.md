# A restarted group chose a time that the others did not have

**Found by** an independent test of the fix for [clock jumps](clock-jump.md), which had caused both cases. In each, the ledger's
cycles were refused for hours or days, while every node was ready.

| Symptom | Cause | Fix |
|---|---|---|
| Every clock stepped forward by an hour. After a rolling restart, a ledger that restarted as a whole adopted the step alone | A witness reported its process's steady clock, which a restart sets from the wall clock | A replica reports its group's clock, and such reports take precedence. They also replace a median that is behind the log |
| After an outage of three days, one member's clock had stood still, and the ledger started three days behind | One earlier clock overruled a median that was a day beyond the log | The rule is gone. One stale clock after a long outage looks exactly like two fast clocks after a short one, and only the first is within the promise. History and used IDs survive the second anyway |

**Tests.** `TestRestartedLedgerTakesTheTimeOfTheRunningGroups`, `TestWitnessesCorrectAStartBehindTheLog` and
`TestOneStaleClockDoesNotShortenALongOutage`.
