# One move in doubt stopped every move and cut-off for 110 s

**Found by** independent tests of the money rules and at the limits. Ledgers in no cycle with the failed one waited too, and each later round waited 5 s for that ledger.

**Cause.** A round waited for every swap's answer, which one in doubt gets at its bound. An error also restarted a close's rounds, with newer debts.

**Fix.** See [job leases](../../decisions/job-leases.md). On 4 shared cores, the other moves continued after 9 s and the cut-offs after 13 to 16 s, against 7 to 10 s without a swap in doubt.

**Cost** (from the code, not measured). That of the [job leases](../../decisions/job-leases.md).

**Tests.** `TestMoveInDoubtDelaysNoOtherMove`, `TestMoveInDoubtDelaysNoOtherCutOff`, `TestSwapInFlightIsNotPlannedAgain`, `TestReaderWaitsForASilentLedgerOnce`.
