# A trade was `SETTLED` before its second side was paid

**Found by** an independent test of the money rules. A later read of the second ledger lacked the funds, for 10 of 10 trades.

**Cause.** The ledger that keeps a trade settled it at its own claim, and the shard reveals the secret on both ledgers at once.

**Fix.** From `VersionTradeConfirmations` on, that claim leaves the slices pending, with `unconfirmed_swap`. A gateway reads the claimed leg on the second ledger, and then sends `confirm_trade`, which settles them and emits the event.
The submitting gateway does so at the swap's outcome, and the sweep after a failure. `GetTrade` does it too, so that a caller who has seen both payments reads `SETTLED`.
No escrow waits for the confirmation, so an outage of the second ledger delays only the trade's state.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Make the keeper's leg the last to be claimed | No change, because of the [parallel reveal](../../decisions/parallel-reveal.md) |
| Also reveal only on the second ledger | Right without faults, but the claims commit in sequence: the p99 of `bench trades` rose from 0.79 to 1.03 s. The keeper's escrow was overdue while the second ledger was down |
| Reveal on the keeper during such an outage | `SETTLED` was early again |

**Rejected.** Reading the second ledger only in `GetTrade` leaves the events wrong. The watchers could carry the proof, but they relay neither follow-up claims nor the secrets of ended swaps.

**Cost.** One more command and a share of a query for each swap. Both sides are paid after three commit delays, which is what `bench trades` times. The trade's event follows after a fourth, which a true `SETTLED` on the keeper needs in any design.

`bench trades --rate 200 --duration 10s --participants 2000 --set replica_count=1`, on three cores of a busy machine, in three alternating runs: the serial reveal had a p99 of 1,144, 1,066 and 1,043 ms, and this design 1,109, 822 and 824 ms.

**Tests.** `TestTradeIsSettledOnlyAfterItsSecondLedgerHasPaid`, `TestSettledTradeHasPaidItsSecondSide`.

## A lost second leg

An independent test of this fix lost the second ledger after the keeper's claim, and ran `complete-legs --abandon`. The trade became `SETTLED`, although that ledger never paid:
the gateway took an absent record for an expired claim. It now requires the claim, or the used ID that records it for `id_retention`. Such a trade stays `MATCHED` until its leg is completed.
`TestOnlyAClaimOnTheSecondLedgerConfirmsASwap`.

The same test noticed that the audit passed a trade that stays unconfirmed for ever. It now requires the event that settles a claim's slices within a minute of the swap's first timeout, unless an outage explains the delay.
After an accepted loss it also lists the trades, for claims from before its period. `TestClaimedSlicesMustBeConfirmed`, `TestListedSwapFromBeforeThePeriodMustBeConfirmed`.

## Legs that are completed out of order

An independent check of a record lost two legs of one trade on its keeper, and had funds only for the later one. Its completion settled every slice up to its last, so the trade read `SETTLED` with a tenth paid.
Such a leg is still paid, but its slices are stored as a used ID and stay pending until the earlier ones are paid. Refusing it was rejected: `--abandon` would then leave one more cycle split.
It costs one look-up for each confirmation. `TestCompletedLegSettlesNoEarlierSliceWhoseLegWaits`.

The same check then showed that the trade's `paid` omitted such a leg, and after `--abandon` for good, because `settled_slice_count` was both a count and a position.
The trade now lists those slices in `later_slices`, and counts them. Their used IDs form a linked list, so that a trade that is posted again finds them. Adding them only to a read's answer was rejected, as the events would have lacked them.
It costs one further look-up for each confirmation on a ledger that has had an accepted loss. `TestTradeCountsALegThatWasCompletedOutOfOrder`, `TestTradeHasThePaidAmountsOfItsLegsInEveryOrderOfCompletion`.
