# `accept-loss` failed although its group had continued

**Symptom.** On a busy machine, `TestCyclesThatTheirShardHasLostTooAreInferredFromTheOtherLedgers` repeated `accept-loss` for 90 s, and was told that no replica reported a loss. That could have been a silent loss,
so the test was run with every error and the replicas' statuses logged. In all three failures of about 80 runs, the group had recorded the accepted loss.

**Cause.** The command sends the acceptance to all replicas at once. One had not reached the restarted log archive yet and refused, while the other two accepted and continued. The command returned that refusal,
so it completed no lost leg, and its repetition found nothing to accept.

**Wrong guess.** A reply that timed out. That has the same effect and is fixed too (`TestAcceptanceSucceedsAlthoughItsRepliesTimeOut`), but it was in none of the logs.

**Fix.** The command fails at once only if every replica has refused. Otherwise it follows their statuses, and repeats the acceptance (`TestAcceptanceFailsOnlyIfEveryReplicaRefusesIt`).

**Later.** A run of `chaos --lose-data` failed after two of three replicas had accepted. The first error was not logged. By the code, the only one that ends the call then is a failed comparison
of the logs, which was ignored only after every replica had accepted. One now suffices. `TestAcceptanceOfAMajorityOutlastsAFailedComparison`

**The stress run** was repeated on two processes for 40 minutes each, at load averages of 100 to 470 on 32 cores, without a failure.

**One acceptance listed as two.** Under such load, a test saw two adjoining losses, the second of 180 ms. Each replica takes the loss epoch from the second in which it accepts, so a late one starts a further epoch.
The status now lists adjoining intervals as one (`TestAdjoiningLossEpochsAreListedAsOneLoss`), at no cost. With an entry between the two epochs, it still listed both.

The cause is now removed, without a further round of calls. Each replica proposes an epoch in its answer to the comparison of the logs, and the command sends the highest to all. A repetition keeps it unless a replica has restarted,
because only then can a commit of that epoch be lost. It costs nothing measurable: one number in two headers. `TestOneAcceptanceStartsOneLossEpoch`. A restart during the command, or a replica of 0.5.0, can still start a further epoch.
