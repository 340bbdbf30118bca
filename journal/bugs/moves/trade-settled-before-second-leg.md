# A trade was `SETTLED` before its second side was paid

**Found by** an independent test of the money rules. A later read of the second ledger lacked the funds, for 10 of 10 trades.

**Cause.** The ledger that keeps a trade settles it at its own claim, and the shard revealed the secret on both ledgers at once.

**Fix.** The keeper's leg is leg 0 (`VersionTradeRevealOrder`), and the shard reveals a trade's secret only on the other ledger. The keeper then learns it only from a committed claim.
The rotation alone was tried first, and changed nothing, because of the [parallel reveal](../../decisions/parallel-reveal.md).

**Rejected.** By reasoning: a state between the claims needs a second command for each trade, and a gateway that survives to send it. Reading the second ledger in `GetTrade` leaves the events wrong.

**Cost.** The two claims commit in sequence. `bench trades --rate 200 --duration 10s --participants 2000 --set replica_count=1` on 4 shared cores, three alternating runs each:
p50 552-564 ms before and 646-660 ms after, p99 788-800 ms before and 1,020-1,034 ms after. That misses the target of 1 s, because a pair of the slowest ledgers now needs four commit delays of about 250 ms.
A true `SETTLED` on the keeper needs that fourth commit in any design.

**Still open.** The first fix waited for an unavailable second ledger, and an independent test found the first side's escrow overdue for that whole outage. The bound on escrows comes first,
so the shard then reveals on the keeper, which reports `SETTLED` early. A full fix needs the keeper to learn of the other ledger's claim.

**Tests.** `TestSettledTradeHasPaidItsSecondSide`.
