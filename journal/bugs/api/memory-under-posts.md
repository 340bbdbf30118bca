# Memory had no stated bound under an overload of posts

**Found by** an overload run in which a cluster grew from 12 to 25 GiB in 120 s.

**Cause.** Open debts take memory, and only the limits on their number refuse a post; no page said what that amounts to.
One part had no bound: a finder whose searches were behind held every new posting, also those of debts that had closed since.
With 50,000 open debts it held 548,000.

**Fix.** The finder stops holding once it has more postings than there are open obligations. [netting.md](../../../docs/concepts/netting.md)
states the measured bytes for each debt and the bound.

**Not built.** Refusing posts while netting is behind, which the earlier expected failure asked for. A ledger cannot tell that
from debts without a cycle or from a finder that is down, and neither may stop posting.

**Cost.** Postings that are released early make the searches of an overloaded finder dearer.

**Left.** The bound is large, so [the available memory](memory-exhausted-by-posts.md) now limits posts too.

**Tests.** `TestOverloadedFinderKeepsNoUnboundedPostingsOfClosedDebts`. `TestPostsBeyondTheLimitAreRefusedWithoutEffect`,
`TestOpenObligationTakesItsDocumentedMemory` and `TestOverloadedFinderTakesItsDocumentedMemoryForEachDebt` check what held before.

## Queued searches of closed debts

**Found by** a review of the journal. A finder without capacity kept 1,601 queue entries for 4 open debts. With equal amounts it kept
652,000 for 20,000, because no posting left its second window while any chain awaited capacity.

**Fix.** A collection of searches drops those of closed debts once it exceeds twice the number of debts and accounts. The candidates for
equal amounts do so at twice the number of postings. Second windows end once their postings exceed twice the open obligations.

**Cost.** One scan of a collection each time that it reaches its bound.

**Tests.** `TestFinderWithoutCapacityKeepsNoUnboundedSearchesOfClosedDebts`, `TestOverloadedFinderKeepsNoUnboundedChainsOfClosedDebts`,
`TestEveryCollectionOfSearchesDropsOnlyClosedDebts`.
