# A copy with only some of a cycle's locks left that cycle split

**Found by** an independent check of a record, with accepted losses under load. Release 0.5.0 has the fault too.

**Symptom.** A cycle had two legs on the lost ledger, and the copy had one locked and one reserved. `accept-loss` exited with 0, the cycle stayed `SETTLED`, and the second leg was never paid.

**Cause.** A watcher relayed the secret before the completion ran, which claimed the locked leg alone. The completion takes any claim for all of a ledger's legs.

**Fix.** A secret is revealed only after every lock. So a ledger with an accepted loss that gets one for a swap with an unlocked leg releases that swap's legs, and the completion pays all of them.
Completing the missing legs beside a claimed one was rejected: a set-off leg shares its predecessor's cash, so the first claim has already credited the wrong member.

**Cost.** One test of two fields for each claim.

**Test.** `TestSecretClaimsNoLegOfACopyThatLacksAnotherLock`.
