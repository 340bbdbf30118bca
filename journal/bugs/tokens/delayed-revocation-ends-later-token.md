# A delayed revocation ended a later token

**Found by** a review of the [token epochs](../../decisions/token-epochs.md).

**Symptom.** A revocation of a member was repeated while its first attempt still ran, and another revocation of that member overlapped. After the call had
succeeded, a new token was issued. The slower attempt then ended it.

**Cause.** The attempts chose their epochs independently, and an issuer could not know of an epoch that was chosen but not yet stored.

**Fix.** An attempt stores its epoch on a quorum as *reserved*, which ends no token. It then reads a quorum again, and continues only if no other attempt has
finished the call. An issuer uses the highest epoch that has begun or is reserved, and a revocation or removal begins the one after that.
If the second read misses the finished call, the reservation was on a quorum before the call succeeded, so every later token has at least that epoch.
A removal needs no reservation, because the registry orders its attempts. A gateway of release 0.5.0 knows no reserved epoch, so the rule starts with version 8.

An attempt that then loses its quorum ends the tokens below the call's *first* reservation. With its own, it could end a later token without any other revocation.

**Cost.** A member's revocation takes one more commit on a quorum and two more reads. Each attempt takes a number, so epochs can skip. Each ledger keeps a second entry
for each revoked member, and one for each call. With five ledgers on one machine and the default commit delays, the median of nine revocations rose from 0.26 s to 0.40 s, in each of three alternating runs.

**Tests.** `TestDelayedAttemptEndsNoLaterToken`, `TestRevocationEndsTheTokensOfAReservedEpoch` and `TestVersion7ReservesNoEpoch`.
The first pauses the attempts. Without pauses, 180 overlapping rounds on real processes showed the race neither before nor after the fix.

## Still open

An attempt without a quorum cannot reserve, and must still end the tokens that its gateway knows, because they may have leaked. If that gateway knows the other revocation's epoch
but not its own call's reservation, it chooses a higher one (`TestKnownIssueAttemptWithoutAQuorumBesideAnotherRevocationEndsNoLaterToken`). It never leaves a token valid.
