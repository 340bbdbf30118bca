# A member of a rolled-back group reported no loss

**Found by** `TestRollbackIsNoticedAfterARestartOfEveryWitness`, once, on a busy machine.

**Symptom.** Member 1 stayed "fenced until it has caught up" for 90 s, so it served nothing. The other members' states were not recorded.

**Suspected cause.** A gateway is a witness that no survey awaits. If it starts between two members' queries, the first completes its survey
without the evidence, and never evaluates it again. The others would report the loss and elect nobody.

The failure did not repeat in 60 runs, nor in 157 on overloaded cores.

**Fix.** `TestReplicaReportsALossThatItsPeersFindAfterItsSurvey` scripts the suspected order, and showed the same symptom. A fenced replica now evaluates
its survey again whenever its peers' answers show a loss. That the one observed failure had this cause is not proved.
