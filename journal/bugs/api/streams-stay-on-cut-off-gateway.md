# Watches and agents stayed on a gateway that could not reach their ledger

**Found by** an independent test of the SDK and the command line, which tried the [earlier fix](sdk-stays-on-failed-gateway.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `obligation watch` showed a paid debt as open for good | The gateway waited for its ledger without limit | A watch ends with `UNAVAILABLE` after 12 s without its ledger, or without an answer on its cycle | `TestWatchEndsWhenItsLedgerIsUnreachable` |
| A new watch printed nothing | It was reopened on the same gateway | The SDK leaves a gateway that ends a watch so | `TestWatchLeavesAGatewayThatCannotServe` |
| An agent missed every lock on one ledger | The other ledgers' progress kept its stream alive | `FollowParticipant` times each ledger | `TestFollowParticipantLeavesAGatewayThatMissesOneLedger` |

**Cost.** A program must reopen a watch after an outage of its ledger, as after any other `UNAVAILABLE`. While a ledger is down for all,
a client with several addresses reopens its participant's stream after 12, 24 and 48 s, and then every 96 s.
