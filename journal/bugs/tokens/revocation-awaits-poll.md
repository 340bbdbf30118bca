# A confirmed revocation did not act on the other gateways

**Found by** a review of the promises.

**Symptom.** After `RevokeToken` or `RemoveMember` had returned, the token still withdrew funds and read accounts through another gateway: for up to 0.5 s without any fault, and 2.5 s with one.

**Cause.** A gateway learned of revocations only by its polls, and trusted a poll for 2.5 s.

**Fix.** That trust is now a lease that a revocation ends. After the ledgers have stored it, its gateway has each other gateway read one of them. If one does not confirm that, the call
waits until that gateway's lease has expired. A gateway of release 0.5.0 lacks the method, and so is awaited too. No replicated rule changes.

**Options.**

| Option | Result |
|---|---|
| The ledger refuses a write whose token it knows to be revoked | Covers no read, stream, submission or method of an operator. The batch would need the token's epoch and ancestors. |
| Every revocation waits 2.5 s | As safe, but a script that revokes 200 tokens would leave the last one valid for 8 minutes. |
| The announcement carries the entries | A gateway could then know an epoch without the calls before it, against [rule 4](../../decisions/token-epochs.md#rules). |

**Cost.** One call to each other gateway, and one read of the ledgers there. While a gateway is down, each revocation and each removal of a member takes 2.5 s. No other call changes.

**Tests.** `announcement_test.go` in `internal/server/gateway/tokens`.
