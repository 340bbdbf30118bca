# bugs/moves

- [An advised deposit only filled the cash reserve](advice-ignores-reserve.md)
- [A close moved away the cash of due debts on an account without a mandate](close-takes-cash-without-mandate.md)
- [Concurrent moves got `NO_LIQUIDITY` beside unused providers](concurrent-moves-share-provider.md)
- [A gateway without the shard kept the jobs of trades and moves](cut-gateway-keeps-leases.md)
- [An operator's cycle answered for a move](cycle-with-move-prefix.md)
- [Automatic moves drained a member's cash into an account with an escrow cap](escrow-cap-drains-accounts.md)
- [Four members stopped all trades of a ledger](full-trade-table.md)
- [Every member could follow a provider's balance to the cent](liquidity-reveals-balance.md)
- [One move in doubt stopped every move and cut-off for 110 s](move-in-doubt-stalls-rounds.md)
- [A provider read the token ID of the member that moved cash](mover-token-visible.md)
- [A rejected post of a trade succeeded after the trade had expired](rejected-trade-post-succeeds.md)
- [The repetition of a settled move got `ID_CONFLICT`](repeated-move-conflicts.md)
- [A repeated `account move` did not say "Already applied"](repeated-move-not-reported.md)
- [A close with 20,000 providers dropped its plan, and left every debt unpaid](slow-plan-dropped.md)
- [A trade was `SETTLED` before its second side was paid](trade-settled-before-second-leg.md)
- [Funded trades waited 80 s on an idle cluster](trade-sweep-idles.md)
- [A waiting trade took the deposit that `due_deposits` advised](trade-takes-advised-deposit.md)
- [A need that no provider could serve blocked those that one could](unserved-need-blocks-moves.md)
