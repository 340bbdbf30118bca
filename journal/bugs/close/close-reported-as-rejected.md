# A close that had begun was reported as rejected

**Found by** an independent test of the clients, which tried the [earlier fix](../api/applied-write-without-id.md). The last two rows are from
a search of the SDK and the command line for other calls that follow an applied write.

**Symptom.** The operator's token expired while `day close --pay-due` waited. The command ended with only `UNAUTHENTICATED`, which means
that nothing has applied. The day closed, and its due debts were paid.

| Cause | Fix | Test |
|---|---|---|
| `CloseDayAndWait` returned the error of a later poll unchanged | After the first success, it returns `UNAVAILABLE` with the cause, and says that the close has begun | `TestFailedPollIsNoRejectionOfTheClose` |
| `CloseDay` returned the `OVERLOADED` of the read that follows its write | That read fails with `UNAVAILABLE` | `TestFailedReadOfBegunDayIsUnavailable` |
| `participant import` returned the rejection of a later batch of 10,000 rows unchanged | Its error gives the number of rows that have applied | `TestMemberImportReportsItsAppliedBatches` |

**Cost.** None.
