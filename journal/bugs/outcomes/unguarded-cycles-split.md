# A documented setting split cycles

**Found in** the project's own records: `scenario watcher-lag-control` splits 930 of 1,000 cycles.

**Cause.** With `refund_guard=false`, a ledger refunds by its own clock alone, so sudden watcher lag lets one leg be claimed and
another refunded. No timeout prevents that for unbounded lag.

**Fix.** A coordinator uses the guard unless it runs with `--enable-faults`, whatever is stored. `cluster init`, `cluster up` and
`cluster set` refuse the value without fault injection. A cluster that has stored it still opens, and its cycles in flight keep their terms.

An independent test of the agent found a second loss without the guard: an agent that is restarted from `GetCursors` forgets a
secret that it had not yet used. With the guard the watchers claim that leg, so this fix closes it too.

**Cost.** Such a cluster now holds an escrow as OVERDUE where it would have risked a split.

**Test.** `TestRefundGuardIsOffOnlyWithFaultInjection`, and `testdata/operator/init.txtar`, whose example of a change is now `set_off`.
