# Permissions and a second operator

## Problem

One operator's token could deposit 10^16 USD. A trading program's token could withdraw, and its member could neither revoke it nor issue another.

## Where a token's limit is stored

| Option | Verdict |
|---|---|
| A claim of its own | A gateway of release 0.4.0 ignores it, and grants everything |
| In the registry, by token ID | Every call would need shard 1 |
| **In the scope claim, as `participant:read,post`** | Chosen. The older gateway refuses an unknown scope |

Paying a debt needs `funds`, although it changes an obligation: otherwise a trading token could post a debt to an accomplice and pay it.
That token can still post the debt, and cycles or the close may pay it. A member that fears this must watch its events.

Posting a trade at first needed only `post`. It now needs `funds` too, like an urgent debt, because it differs from the other ways in which a post spends cash:

| Way | What bounds it |
|---|---|
| A cycle | The member receives as much as it pays, in the same currency |
| Intraday payments | The member has opted in, with `funds` |
| The close | The member has until the cut-off to cancel or hold the debt, unless it has been confirmed |
| A trade | Nothing: an accomplice matches any rate, and it settles within a second |

A fifth permission for trades would separate nothing, since such a trade equals a transfer. Cancelling one spends nothing, and needs `post`; taking a cancellation back needs `funds` too.

A token that a member issues has its issuer's epoch and names it as an ancestor, and the registry is not asked to admit the member. So a token that is being revoked
cannot renew itself through a child. The child ends no later than its issuer's renewals, and so the ledgers need to keep its revocation only that long.
With the limit of 100 tokens, a member cannot fill the revocations, which every ledger and gateway holds.

## Approvals

| Option | Verdict |
|---|---|
| The gateway holds the write | Gateways have no replicated state, and any other gateway would bypass it |
| The approver signs a permit, and the requester sends the write again | Two more steps, and an import would have to be run twice |
| **The ledger stores the write, and executes it at the approval** | Chosen |

A gateway can already attach a rejection that the ledger uses only if the write's ID is new. The gate reuses that: it offers a retryable rejection, and stores the write if
the ledger takes it. So the repetition of an applied write is a duplicate as before, and a rejection is the write's final verdict, with no second table of IDs.
The approval's ID is a hash of the write's ID, which the decision uses up. An approver therefore cannot be shown one write and approve another.

A post above the threshold gets no hint, because other ledgers would lock funds for a debt that does not exist.

### Who counts as a second operator

Comparing names is not enough, because an operator can issue a token with any name. Following the chain of issuers fails for a requester whose token has expired
from the registry. So a batch says whether its token was issued by another, and such a token neither requests nor approves.

### Not covered

- Many writes below the threshold. A limit on their sum needs a window and a policy for the writes that cross it.
- An operator with `admin` and `funds` can issue a member's token, and act as that member. It still cannot deposit.
- Submitted cycles, which only pay debts that exist.
