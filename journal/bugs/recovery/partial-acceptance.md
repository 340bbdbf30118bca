# `accept-loss` failed although its group had continued

**Symptom.** On a busy machine, `TestCyclesThatTheirShardHasLostTooAreInferredFromTheOtherLedgers` repeated `accept-loss` for 90 s, and was told that no replica reported a loss. That could have been a silent loss,
so the test was run with every error and the replicas' statuses logged. In all three failures of about 80 runs, the group had recorded the accepted loss.

**Cause.** The command sends the acceptance to all replicas at once. One had not reached the restarted log archive yet and refused, while the other two accepted and continued. The command returned that refusal,
so it completed no lost leg, and its repetition found nothing to accept.

**Wrong guess.** A reply that timed out. That has the same effect and is fixed too (`TestAcceptanceSucceedsAlthoughItsRepliesTimeOut`), but it was in none of the logs.

**Fix.** The command fails at once only if every replica has refused. Otherwise it follows their statuses, and repeats the acceptance (`TestAcceptanceFailsOnlyIfEveryReplicaRefusesIt`).

**Later.** A run of `chaos --lose-data` failed after two of three replicas had accepted. The first error was not logged. By the code, the only one that ends the call then is a failed comparison
of the logs, which was ignored only after every replica had accepted. One now suffices. `TestAcceptanceOfAMajorityOutlastsAFailedComparison`
