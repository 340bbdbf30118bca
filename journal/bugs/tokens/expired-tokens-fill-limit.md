# Expired tokens counted against a member's limit for a year

**Found by** an independent test of the clients.

**Symptom.** After 99 short-lived tokens had expired, a member with one valid token could issue no other.

**Cause.** The limit counted every record, and the registry keeps one for as long as its token might have been renewed, by default 366 days.

**Fix.** The limit of 100 counts unexpired tokens. A second one, of 1,000 records, still bounds the registry; a member that needs more issues them with `renewable_ms=0`.

**Cost** (from the code, not measured). The registry can hold 1,000 records for a member.

**Test.** `TestExpiredTokensDoNotCountAgainstTheLimit`.
