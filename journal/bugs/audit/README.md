# bugs/audit

- [The audit no longer noticed a lost hold or due time](audit-adopts-lost-hold.md)
- [After a time gap, an audit during a ledger's outage fails as incomplete](audit-after-time-gap.md)
- [The audit excused the split of a guarded cycle](audit-excuses-guarded-split.md)
- [Over a slow link to one ledger, the audit failed a healthy cluster](audit-fails-on-slow-link.md)
- [After a shard's loss, the audit fails a repeated outcome](audit-fails-repeated-outcome.md)
- [The audit failed an outcome that a gateway had given in time](audit-fails-timely-outcome.md)
- [After the upgrade, the audit failed a correct history of release 0.5.0](audit-fails-version-7.md)
- [The audit failed an outcome that a ledger's outage explained](audit-ignores-late-answer.md)
- [The audit missed a half-paid trade without an event in its period](audit-misses-half-paid-trade.md)
- [The audit missed an excess over a provider's limit](audit-misses-provider-excess.md)
- [While a ledger was down, the audit passed without an open day's older history](audit-omits-open-day.md)
- [The audit passed what it had not verified](audit-passes-unverified.md) (known issue)
- [The audit passed without having read a shard](audit-passes-without-shard.md)
- [The audit refuses history that only an open day retains](audit-refuses-open-day.md)
- [The audit missed late duplicates, and the digests omitted members and revocations](audit-windows.md)
- [An audit's default period expired while it waited for a ledger](default-period-expires-during-outage.md)
- [The audit trusted `history_retention` after it had been raised](raised-retention.md) (known issue)
- [A replay's balances were one minor unit below its legs](replay-files-disagree.md)
- [A replay passed although a ledger was destroyed](replay-passes-wiped-ledger.md)
