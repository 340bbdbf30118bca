# bugs/netting

- [An absent agent blocked the submissions of other members](absent-agent-blocks-submissions.md) (known issue)
- [The advice listed a deposit that cleared nothing](advice-counts-stopped-cash.md)
- [Funding advice hid a ledger's outage](advice-hides-outage.md)
- [A back-off ended early](back-off-ends-early.md)
- [A backlog collapsed a slow cluster](backlog-collapses-slow-cluster.md)
- [A pair with over 250 debts in each round trip fell ever further behind](busy-pair-falls-behind.md) (known issue)
- [An added ledger inherited a cap from another currency](cap-in-new-currency.md)
- [The finder's checkpoint restored a rejection that a mandate had ended](checkpoint-ignores-mandate.md)
- [An escrow cap or the dust rule blocked funded cycles](dust-blocks-funded-cycles.md)
- [Fundable cycles waited for good under the dust rule](dust-waits.md) (known issue)
- [A member learned another's exact balance](exact-balance-leak.md) (known issue)
- [The exhaustive dust pass delayed short cycles](exhaustive-dust-pass-delay.md)
- [`explain` missed a held debt, and all but a pair's oldest 64](explain-misses-debts.md)
- [`explain` gave false shortfalls and causes](false-explanations.md)
- [One cut link from the finder stopped netting on a ledger](finder-link.md)
- [A finder without any shard kept another from netting](finder-without-any-shard.md)
- [A large import delayed unrelated cycles](import-delays-unrelated-cycles.md) (known issue)
- [`net` cleared 180% of its exact bound](net-bound-below-plan.md)
- [`net` lost its largest-first order for restricted funds](net-restricted-order.md)
- [Finders that restarted without shard 1 netted nothing](no-finder-without-shard-1.md)
- [A member's probes stopped for good](probes-stop.md)
- [A deposit cleared a tenth of its quote](quote-not-cleared.md)
- [A deposit cleared less than its quoted lower bound](quote-with-agents.md)
- [A stall at a high rate stopped the netting for many seconds](stall-as-burst.md)
- [A finder's takeover revealed more digits of a balance](takeover-reveals-balance.md)
