# A pair with over 250 debts in each round trip fell ever further behind

**Found by** benchmarks at high rates, in which the longest latency grew with the length of the run.

**Cause.** The finder saw only what one leg can carry, and the next 250 obligations only after that leg's grant.

**Fix.** The ledger reports a [lookahead](../../decisions/pair-window.md#several-legs-in-flight) for a busy pair, with which the finder has several legs in flight. The ledger still allocates each leg, urgent and then oldest first.

`cervane bench tiered --dealers 3 --participants 5000 --dealer-dealer-share 0.6 --ledger-skew 4 --rate 45000 --duration 15s --seed 9`, one run each on five cores of a busy machine:

| | p99 | Maximum | Discharged/s | Refused |
|---|---|---|---|---|
| Before | 4.1 s | 11.4 s | 32,779 | 0 |
| After | 0.87 s | 1.4 s | 41,113 | 0 |
| After, with `--rate 100000 --set shard_count=3 --seed 10` | 1.9 s | 2.2 s | 91,059 | 0 |

**Cost.** The first run cleared 0.25% more value than the second; its backlog let it net later debts together. An entry reads up to 32,000 obligations more, and the journal has a new kind of record from state-machine version 8 on.

**Tests.** `TestPairWithOver250DebtsInEachRoundTripKeepsUp` and the others of `lookahead_test.go`, in `finder` and in `ledger`.

## Still open

The lookahead ends at 8,000 obligations, so a busier pair falls behind as before: `TestKnownIssuePairWithOver8000DebtsInEachRoundTripKeepsUp`. A ledger with over 128 busy pairs in one entry reports none.
