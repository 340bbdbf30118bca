# A consumer missed that a delivered event had been undone

**Found by** an independent test of accepted losses.

**Symptom.** A webhook took a payment and failed at the next event of its entry. After the loss of that entry the relay went on, with events of 1,006 for a balance of 6.

**Cause.** A position held only what had been processed completely. A partial cursor of the first lost entry was accepted too, because it names the cursor before that entry.

**Fix.** The relay and both packages record the entry that they have started. A resumed stream must send it again; if the stream passes it, the client reports `CURSOR_EXPIRED`. That needs nothing of the gateway.
The gateway refuses a partial cursor whose batch does not follow.

**Cost.** The relay syncs its cursor file before each delivery. Waiting batches share that write, up to 256 events. It also stops if the lost event was about to be delivered but was not.

**Test.** `TestRestartReportsAStartedEntryThatHasBeenUndone`, `TestPartialCursorOfAMissingBatchIsRefused` and `TestPackages/*/stored_position`.
