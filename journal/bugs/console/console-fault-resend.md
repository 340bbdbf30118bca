# One click on Kill killed two replicas

**Found by** an independent test of the console.

**Symptom.** The response to a fault on `ledger/1/leader` was lost. The next leader was killed too, and the ledger lost its
quorum.

**Cause.** The browser resent `InjectFault`, which had no request ID, and whose target was resolved for each attempt.

**Fix.** The console resolves a leader, a follower or the active finder from `GetClusterStatus`, and sends the node's name.
For other clients, `InjectFault` has since got an optional `request_id`, which the SDK sets. The supervisor starts one fault for equal requests with an ID.

**Cost.** One more call. A click during an election is refused, and a resend restarts the fault's duration. Another client
that resends a role as the target without an ID still selects anew.

**Tests.** `TestFaultRequestIsSafeToResend` and `TestResentFaultSelectsNoSecondNode`. `checkFaultFocusAfterBack` now selects a leader, because its cluster has no
follower.
`checkOutages` expects "Result unknown" for a group, and a refusal for a leader, whose fault is not sent without a gateway.
