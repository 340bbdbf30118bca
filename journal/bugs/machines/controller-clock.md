# A controller's clock kept moved nodes from starting

**Found** by an independent test of the operator's tools.

**Symptom.** One controller was two hours ahead. A drain retired the old replicas, and their successors exited with "certificate is not yet valid", also after the clock's correction.

**Cause.** A certificate started an hour before the signer's time. A machine stored any certificate for its key, and asked for another only near the expiry.

**Fix.** A certificate starts when its authority does, so no clock that is ahead matters. A machine refuses one that is not valid by its own clock, and replaces a stored one.
The refusal alone would not do: a controller accepts what it signs for its own nodes, and their peers do not. A certificate no longer shows when it was issued.

**Cost** (from the code, not measured). A certificate no longer shows when it was issued.

**Tests.** `TestCertificateOfASignerWhoseClockIsAheadIsValid`, `TestCertificateOutsideItsValidityIsNeitherStoredNorKept`.
