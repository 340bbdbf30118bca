# The command line called a first write a duplicate

**Found by** an independent test of the command line.

**Symptom.** After a failover, a transfer that ran once printed "a duplicate, which changed nothing", and a first import
printed "Posted 0". A user who believes that pays again.

**Cause.** The gateway's and the SDK's own retries get the ledger's `duplicate` flag, which the commands took for the user's repetition.

**Fix.** Results have `resent` beside `duplicate` after such a retry. A command never reports a duplicate of an ID that it has
generated. For a given ID it prints "Applied once" with the present state, and an import counts the row as posted and resent.

Clearing `duplicate` instead would be wrong whenever an earlier run had used the ID, and checkers rely on the flag to know
that the result's cursor has no event.

**Cost.** A new field in five responses. A real repetition that meets a failover is no longer reported as certain.

**Test.** `TestAnswersAfterALostReply` in `internal/operator/cli`, and `TestItemsOfAResentBatchKeepUncertainty` in `client`.
