# A confirmed close or schedule was missing from the operators' actions

## Found

An independent test of the close of day killed the leader of ledger 1 between a command's commit and its response. The
call succeeded, and `cervane actions` had no line for it.

## Cause

The gateway recorded the action only if the result was no duplicate, and its own resend is one. The action was also only
in the gateway's memory while shard 1 was down.

## Fix

From version 4 on ledger 1 stores the action with its command. Every gateway sends the stored actions to the registry
once a second, under a key that repeats, and then removes them from the ledger.

## Cost

A replicated rule of version 4, and one more query of ledger 1 a second from each gateway. Before version 4, a gateway
keeps the action only in its memory.

## Tests

`TestCloseAndScheduleAreListedOnceAfterFailures`.

## Follow-up

An independent test of this fix closed days during the rolling upgrade. Each was listed twice, by the ledger and by a
gateway of 0.3.0. The ledger now stores an action only if the command asks for it
(`TestLedgerStoresNoActionThatEarlierGatewayRecords`).
