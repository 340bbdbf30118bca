# A provider read the token ID of the member that moved cash

**Found by** an independent test of the clients. `GetCycle` also called that member an operator.

**Cause.** The move used the actor of an operator's submission, which nothing redacts.

**Fix.** The gateway stores the caller's role, and a look-up corrects it for earlier moves. Another participant gets no token ID. The answer of `MoveFunds` is now redacted like a look-up.

**Cost** (from the code, not measured). The stored move has the caller's role.

**Tests.** `TestMoveIsReportedAsADuplicateAndHidesItsToken`.
