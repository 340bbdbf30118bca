# bugs/tokens

- [An `admin` token without `read` got balances](admin-token-reads-balances.md)
- [An agent without a configured token stopped after 7 days](agent-token-expiry.md)
- [A delayed revocation ended a later token](delayed-revocation-ends-later-token.md) (known issue)
- [Tokens escaped the revocation of their issuer in two ways](descendants-escape-revocation.md)
- [A node with an expired certificate was ready](expired-certificate-ready.md)
- [Expired tokens counted against a member's limit for a year](expired-tokens-fill-limit.md)
- [A gateway rejected writes that it had applied](gateway-token-end.md)
- [A gateway without ledgers withheld logged outcomes](gateway-without-ledgers-withholds-cycles.md) (known issue)
- [A switch after an interrupted addition of an authority locked the operator out](interrupted-authority-addition.md)
- [An interrupted switch of the authority let its removal cut nodes off](interrupted-authority-switch.md)
- [A new token could not be revoked by its ID](issued-token-not-listed.md)
- [An abandoned revocation ended the replacement token](late-member-revocation.md)
- [A removed member kept a token from a fast clock](removal-without-token-list.md)
- [A revoked token kept moving funds beyond a partition](revocation-across-partition.md) (known issue)
- [A confirmed revocation did not act on the other gateways](revocation-awaits-poll.md)
- [A revocation by a fast clock locked a member out](revocation-by-fast-clock.md)
- [A revocation's cutoff depended on the clocks](revocation-cutoff-clocks.md)
- [A revocation left tokens valid](revocation-gaps.md)
- [After 50,000 removals, no token could be revoked](revocation-limit.md)
- [A checked revocation missed a token that another gateway had not recorded](revocation-misses-unrecorded-token.md)
- [A member's revocation outlasts a short deadline during two outages](revocation-outlasts-deadline.md)
- [A member's revocation without the registry claimed to cover every token](revocation-without-registry.md)
- [A revoked token worked on a gateway that reached only shards](revoked-operator-without-ledgers.md) (known issue)
- [A revoked token's read was answered when its gateway's partition ended](revoked-read-after-partition.md)
- [A revoked token withdrew funds through a gateway that had been paused or cut off](revoked-token-on-stale-gateway.md)
- [A revoked token read a ledger's history when its gateway's partition ended](revoked-token-reads-history.md)
- [An interrupted step of a rotation could not be repeated](rotation-not-repeatable.md)
- [A token's end broke its HTTP/1.1 connection for every later call](token-end-breaks-connection.md)
- [A token that was being renewed survived the rotation of its key](token-survives-rotation.md)
- [A start with wrong clocks ended revocations](wrong-start-ends-revocations.md)
