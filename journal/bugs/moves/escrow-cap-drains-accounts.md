# Automatic moves drained a member's cash into an account with an escrow cap

**Found by** an independent test of the money rules. 900.00 moved each second to an account that held 5,000.00 for a debt of 1,000.00, until the source and the provider's limit were used up.

**Cause.** A ledger reported what one leg could take, which the cap bounds, as the account's funds. No move lowered that shortfall. The preview and the advice each had another copy of the rule.

**Fix.** `moves.Account.BuildPosition` is the one rule for all three. The cap bounds only the spare cash. The same review found that an unfilled reserve was filled by one debt's amount in each round,
and that a close moved cash although it could spend the reserve. The message between nodes is unchanged, so mixed releases agree on its meaning.

**Cost** (from the code, not measured). None is expected, because one rule replaces three.

**Tests.** `TestPositionHasTheSpareCashOrTheShortfall`.
