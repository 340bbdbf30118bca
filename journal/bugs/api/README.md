# bugs/api

- [The list of operators' actions repeated items after a ledger was added](actions-across-added-ledger.md)
- [A group that was added after a restore accepted the cursors of its predecessor](added-group-cursors.md)
- [Three assumptions about the API's libraries were wrong](api-library-mismatches.md)
- [A command failed after its write had applied, and named no ID](applied-write-without-id.md)
- [A batch's deposit added a member for its earlier items](batch-later-deposit.md)
- [A batch went on past a write that had to be repeated](batch-order.md)
- [One member's cancellations of future debts delayed every cycle](cancellations-delay-ledger.md)
- [A stream that was cancelled during its dial left a connection](cancelled-dial-leaks-connection.md)
- [One member's commands about closed debts or ended cycles stalled a ledger](closed-lookup-stall.md)
- [Small wrong answers of the command line](command-line-answers.md)
- [Two commands at once lost a change of the cluster file](concurrent-cluster-changes.md)
- [ConfigureParticipant failed in part, and applied twice on an added ledger](configuration-across-ledgers.md)
- [The command line called a first write a duplicate](first-write-called-duplicate.md)
- [A participant's stream stalled on a slow downlink](follow-slow-downlink.md)
- [Forward-dated debts of one ledger stopped every ledger](forward-dated-debts-stop-every-ledger.md) (known issue)
- [A gateway's own resend looked like the client's repetition](gateway-resend.md)
- [An operator's hold overtook its post in a Writer](hold-overtakes-post.md)
- [A shutdown during an upload had no error code](interrupted-upload.md)
- [A large JSON batch lost the code BATCH_TOO_LARGE](json-batch-code.md)
- [JSON streams sent messages above 4 MiB, and took gigabytes of a gateway](json-stream-parts.md)
- [A batch within the limits was refused as too large](largest-batch.md)
- [Outcomes of submissions with random IDs missed their bound](lookups-in-random-order.md)
- [One member could exhaust a gateway](member-exhausts-gateway.md)
- [One member stopped a ledger with small writes](member-stops-ledger.md)
- [Posts were accepted until the memory ended](memory-exhausted-by-posts.md)
- [Memory had no stated bound under an overload of posts](memory-under-posts.md)
- [`node replace` blocked the upgrade from 0.2.0](new-keys-in-cluster-file.md)
- [Lists had one item a page after a large entry](one-item-pages.md)
- [Three faults of a participant's stream](participant-stream.md)
- [A restart renewed the quotas, and a few members could fill a ledger](quota-and-capacity.md) (known issue)
- [Cancellations bypassed the quota, and three inputs passed unchecked](quota-and-validation-gaps.md)
- [An import's rate limit hid its daily quota](rate-limit-hides-quota.md)
- [A transient read error ended a query](read-error-not-retried.md)
- [A repeated suspension skipped the ledger on which it had failed](repetition-skips-added-ledger.md)
- [A repeated command paid another supplier](request-id-reaches-another-debt.md)
- [A proxy's bare `invalid_argument` was a verdict](sdk-bare-status.md)
- [The SDK and the command line took errors after a hidden resend as final](sdk-hidden-resend.md) (known issue)
- [The SDK stayed on a gateway that could not serve, and left one that could](sdk-stays-on-failed-gateway.md)
- [Concurrent streams of the SDK failed on a healthy cluster](sdk-unsent-request.md)
- [Size limits and narrow counts](size-limits.md)
- [Agents missed their locks at a round trip of 1.4 s](slow-link-delays-events.md)
- [Lists failed at a round trip above 2.5 s](slow-link-fails-lists.md)
- [A gateway on a slow link never became ready](slow-link-gateway-never-ready.md)
- [A slow link stopped a gateway's writes](slow-link-stops-writes.md) (known issue)
- [Stalled write streams blocked the other calls of their connection](stalled-streams-block-connection.md)
- [After an outage, a past period's statement was refused as invalid](statement-after-an-outage.md)
- [A batch of over 2,097,152 events was streamed for ever](stream-offset.md)
- [Watches and agents stayed on a gateway that could not reach their ledger](streams-stay-on-cut-off-gateway.md)
- [The SDK reported an applied write as rejected](uncertain-write-reported-as-rejected.md)
- [A cancellation overtook its post in a Writer](writer-reorders.md)
