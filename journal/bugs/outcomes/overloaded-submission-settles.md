# A submission was answered OVERLOADED, and settled

**Found by** an independent test that recorded clients' requests and replies while a shard stalled.

**Symptom.** `SubmitCycle` answered `OVERLOADED`, which promises no effect. Three seconds later the cycle was `SETTLED`.

**Cause.** `CheckWaiters` lists its waiters and then blocks in a probe. The shard's reply to the first attempt answered a
listed waiter meanwhile, and the check still resubmitted it, or wrote its refusal markers. A validation error of the
shard had the same race, and a reply that could not be decoded gave `INTERNAL` although the shard had applied the request.

**Fix.** A waiter is marked under the mutex when a check lists it. From then on no rejection but `ID_CONFLICT` is its
answer; it waits for an outcome. The mark follows a waiter to an added shard, whose full tracker answers `UNAVAILABLE`.
A check skips the waiters that have their answer.

| Error on a submission's path | Why it is true |
|---|---|
| Validation in the gateway, a batch or message that is too large | Nothing of that item, batch or message is sent. |
| `OVERLOADED` from the tracker's limit | The submission is not sent. |
| `OVERLOADED` or a validation error from the shard | Only for a waiter that no check has listed. After a resend, the group's client gives `UNAVAILABLE` for an overload. |
| `ID_CONFLICT` | The shard has the ID with other fields, or a marker on one of the cycle's ledgers stops it. |
| A shutdown, a stalled response, no reply, an undecodable reply | `UNAVAILABLE`, or the gateway keeps waiting. |

**Cost.** Some overloaded submissions wait for an outcome instead of failing at once.

**Tests.** `TestRejectionDuringACheckIsNotTheAnswer` and `TestUndecodableReplyIsNotTheAnswer` in `internal/settlement/outcome`.
