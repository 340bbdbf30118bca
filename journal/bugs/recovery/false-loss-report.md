# A healthy group reported a loss during a start

**Found by** an independent test, as an occasional error line, "the group has lost data", at a normal start.

**Symptom.** Once in 48 starts on two cores, a member logged that error, and showed it in its status until its peers' next answers. In that interval `cluster accept-loss` would have taken effect.

**Cause.** A survey compared answers of different ages. Two members can complete their surveys and commit while the third still holds their earlier answers. A witness or a peer then reports a commit that none of those answers reaches.

**Fix.** A member whose answers suggest a loss discards them and asks again. It reports the loss only if answers that follow the evidence show it too. It stays fenced meanwhile, as before.

**Cost.** A real loss is reported one round trip later. If a peer stops in that interval, the status names that peer instead.

**Test.** `TestOutdatedAnswersReportNoLoss`.
