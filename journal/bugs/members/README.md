# bugs/members

- [A token that was issued during a removal was revoked, although its subject stayed a member](addition-during-removal.md)
- [A batch adds a later look-alike instead of a removed name](batch-adds-later-lookalike.md)
- [A batch's post to a look-alike got the wrong error](batch-lookalike-error.md)
- [A batch transfers funds to a removed member](batch-pays-removed-member.md)
- [Greek and Cyrillic names in capitals were refused](capital-names-refused.md)
- [A Roman numeral passed as a look-alike of l](compatibility-lookalikes.md)
- [A control between two added ledgers was not repeated](control-between-two-additions.md)
- [A member that a deposit had just added was unknown without shard 1](deposited-member-unknown.md)
- [A delayed removal undid a confirmed addition](late-removal.md)
- [A long look-alike key lost its wildcards](long-key-loses-wildcards.md)
- [Look-alikes of names with a capital I became members](lookalike-capital-i.md)
- [One member's unknown names took all of a gateway's processors](lookalike-keys-stall-gateway.md)
- [Look-alikes broke a refused removal and a large batch](lookalikes-in-removals-and-batches.md)
- [A paused gateway accepted a removed member, and one request ID added two](member-races.md)
- [Some members could not be posted to while shard 1 was down](member-unknown-without-shard.md)
- [A member that was added during an upgrade kept its old look-alike keys](old-gateway-member-keys.md)
- [An operator with a member's name got that member backed off](operator-with-members-name.md)
- [A refused removal revoked the member's tokens](refused-removal.md)
- [A removed look-alike was a member again after the next restore](removed-lookalike-returns.md)
- [A confirmed removal or addition of a member was undone](removed-member-returns.md)
- [A repeated `--request-id` printed a removal or a revocation that did not happen](repeated-removal-printed-as-new.md)
- [Shard 1 reuses removal sequences after an accepted loss](reused-removal-sequences.md)
- [`cluster set` during an incomplete addition made every restart fail](set-during-addition.md)
- [`RemoveMember` failed at a round trip above 1 s to shard 1](slow-link-fails-removal.md)
- [Names with wildcard keys stalled shard 1](wildcard-bucket-stalls-shard.md)
