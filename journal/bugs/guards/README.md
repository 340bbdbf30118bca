# bugs/guards

- [The limit on pending approvals was a retryable error](approval-limit-retried.md)
- [A batch's items got `NOT_FOUND` behind a pending deposit](batch-order-around-missing-account.md) (known issue)
- [A batch's later item overtook one that awaited its approval](batch-overtakes-approval.md)
- [A repeated decision lost its write's error](decision-after-expiry.md)
- [Unrelated items of a batch got `APPROVAL_PENDING`](independent-items-await-approval.md)
- [A member could apply fields that had got `ID_CONFLICT`](member-reuses-pending-id.md)
- [`ID_CONFLICT` beside a pending approval could still become a success](pending-conflict-not-final.md)
- [A pending deposit conflicted with its own repetition](pending-deposit-conflicts-with-itself.md)
- [A write that awaited its approval executed without it, or lost its ID](pending-id-reused.md)
- [Previews disagreed with the writes](previews-copy-rules.md)
- [A token without `funds` triggered an urgent payment](release-without-funds.md)
- [A restored ledger could be retired, and a retired one announced its resumption](restored-ledger-retired.md)
- [One operator paid a debt above the threshold through a setting](setting-avoids-threshold.md)
- [A restored ledger could neither store nor reject an approval](suspension-blocks-approvals.md)
- [Two guards of tokens had gaps](token-limit-and-read-token.md)
- [A rejected approval of a trade came back with other terms](trade-approval-reopened.md)
- [One operator moved or cancelled any amount through a trade](trade-avoids-threshold.md)
- [An excluded address in mixed case was not excluded](vault-address-case.md)
- [With approvals, one vault was bound to two ledgers](vault-bound-twice.md) (known issue)
