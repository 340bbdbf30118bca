# Three faults of a participant's stream

**Found by** independent tests of the SDK and of recorded requests, on release 0.3.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an election, the stream refused its own cursor with `INVALID_ARGUMENT` | Progress reports the log's position. The gateway compared that with the state machine's, which does not see elections and exclusions | A cursor above the state machine's is checked against the log, by a subscription | `TestParticipantStreamAcceptsEveryCursorOfTheLog` |
| A message had 4.7 MB, and stopped a standard gRPC client for good | The ledger cut the parts before the gateway added `cycle_id` and `hidden_party` | The ledger counts 80 bytes more for each event | `TestParticipantEventsLeaveRoomForTheGatewaysFields` |
| A stream from genesis silently omitted expired events | No cursor meant the oldest retained batch | `CURSOR_EXPIRED`, unless the account was opened after the expired batches | `TestEventsFromGenesisOmitNoExpiredEvent` |

Refusing every stream from an expired genesis was simpler, but would refuse each new member of a cluster that is older than its retention.

**Cost.** A member whose first events have expired must pass a cursor, such as a closed day's `next_after_cursor`, or `from_tip`.
