# A revocation by a fast clock locked a member out

**Found by** an independent test of wrong clocks, with one gateway an hour ahead.

**Symptom.** For an hour after `token revoke --participant`, each new token of that member was issued and then refused as revoked.

**Cause.** A member's revocation covers the tokens that are dated up to its gateway's time, and can only be extended.

**Fix.** A gateway dates a member's token after the last revocation that it knows. The next revocation extends that one, and so covers the
token. `token issue` with the cluster's key cannot know the revocation's time. It now fails if the cluster refuses its token as revoked, and
names the way through a gateway.

At first, another gateway could still issue a covered token until its next poll, for up to 2.5 s. `IssueToken` now reads the ledgers'
revocations before it dates a member's token.

**Cost.** Such a token is listed with a time of issue in the future. Its expiry does not move. Issuing a member's token takes one query of each
ledger, and 1 s longer while a ledger does not answer. A gateway that reaches none of the ledgers which recorded the revocation cannot know it.

**Tests.** `TestIssuedTokenOutlastsAnEarlierRevocationByAFastClock`, `TestIssuedTokenOutlastsAnUnpolledRevocationByAFastClock`
and `TestTokenIssuePrintsNoTokenThatIsAlreadyRevoked`.
