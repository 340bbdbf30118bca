# A close never ended on a slow link

**Found by** an independent test of the close, with 60,000 debts and 8 Mbit/s between gateway and ledgers.

**Symptom.** The gateways built the day's statements again and again.

| Cause | Fix |
|---|---|
| A page of the journal or of the accounts had 5 s for up to 3 MiB, and one of the debts a minute. | No timeout ends such a page while it is [being transferred](slow-statement-read.md). The same holds for a read of the archive. |
| A page could outlast the lease of 15 s, and a gateway that had lost the lease discarded its work. | It continues until either gateway has closed the day. The ledger accepts the first seal. |
| A record of 1 MiB had 3 s to reach the ledger. | After one such failure, the gateway stores that ledger's day in records of one block. |

Two gateways closed two ledgers of 60,000 debts each, over one shared link:

| Link | Before | After |
|---|---|---|
| 8 Mbit/s | 51 s | 44 s |
| 4 Mbit/s | Not within 200 s | 110 to 194 s in four runs, and over 200 s in a fifth |
| 2 Mbit/s | Not within 330 s | 409 s |

**Failed attempt.** With only the first two fixes, the close at 4 Mbit/s did not end within 200 s either.

**Cost.** On such a link several gateways can build the same day, and the blocks of all but one stay unused in the archive.
A close waits a minute, not 5 s, for a page of accounts or of the journal from a ledger that has failed.
Small records need more commits. One block of about 128 KiB, and each part of the index, must still arrive within 3 s.

**Tests.** `TestPagesOfACloseCrossASlowLink`, `TestCloseEndsAlthoughEachPageOutlastsTheLease`,
`TestSlowReadEndsWhenAnotherGatewayHasClosedTheDay`, `TestCloseEndsAlthoughALargeRecordTimesOut`.

## Later

A block of 128 KiB still had only 3 s. A command of the close now has that plus its size at 50 kbit/s, which also replaces the records of one block and their test.
Doubling the timeout after each failure would have rebuilt the day each time. Extending every command's timeout while bytes move would have kept members' writes
waiting for a ledger without a quorum, whose connection is never silent. The cost: a closer waits for up to three minutes for a record to a ledger that has failed,
and a write waits behind a whole record. `TestOnlyATransferHasATimeoutThatCoversItsPayload` checks the timeouts.
