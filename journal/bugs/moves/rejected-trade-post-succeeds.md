# A rejected post of a trade succeeded after the trade had expired

**Found by** an independent test that recorded clients' requests under faults. The post of a trade that was cancelled while unmatched got `OBLIGATION_CLOSED`, and later a success with `duplicate`.

**Cause.** The trade's used ID did not say which parties had posted it.

**Fix.** Its verdict has a bit for each side that had not (`VersionTradePosters`). A trade that closed in version 7 gets them at its next rejected post, while it is in history. Storing only the rejection would have missed a first post after the expiry.

**Cost** (from the code, not measured). A rule of version 8, and two bits in a closed trade's verdict.

**Tests.** `TestPostOfACancelledTradeIsRejectedAfterExpiry`.
