# A new token could not be revoked by its ID

**Found by** an independent test of permissions, tokens and limits.

**Symptom.** Another gateway answered `NOT_FOUND` for a token that had just been issued, and every gateway did after the
issuer's crash. A token for the subject `admin-1` was never listed.

**Cause.** The gateway listed tokens in the background, and took any operator's token of that subject for the command line's
own.

**Fix.** `IssueToken` lists the token before it answers. The registry keeps a record for as long as the token can be renewed.

**Cost.** `IssueToken` is `UNAVAILABLE` while shard 1 is down. `token issue` with the cluster's key still works.

**Tests.** `TestIssuedTokenIsRevocableOnAnyGateway`.
