# bugs/vault

- [The audit passed a vault that was short, or that backed two ledgers](audit-of-unapplied-events.md)
- [A ledger guessed what had become of a lost interval's deposits](deposits-of-a-lost-interval.md) (known issue)
- [Any refusal raised the fees](fees-after-refusal.md)
- [The provider's key was logged](key-in-url.md)
- [A leftover allowance blocked deposits](leftover-allowance.md)
- [Deposits that no member could get, and one that a member should](misspelt-deposits.md)
- [Payouts to high addresses starved](payouts-starve.md)
- [The scan of events lost its progress, and trusted a replaced block](scan-state.md)
- [A withdrawal was paid again at each signature](token-returns-false.md) (known issue)
