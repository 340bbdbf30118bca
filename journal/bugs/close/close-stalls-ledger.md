# A paying close stalled its ledger

**Found** by an independent test of the [search for unlisted debts](pay-due-released-debt.md#debts-that-no-plan-lists), before its release.

**Symptom.** A funded debtor had 900,000 debts with today's value date, and 80,000 newer ones that were due. During the close of yesterday,
deposits took up to 3.1 s instead of 0.15 s, and one run had five elections.

**Cause.** Debts that are due today, but after the closed date, are nettable. Every command of the plan read all of them again, since its limit
was a million reads. The read of one debtor's pairs ignored that limit.

**Fix.** A command reads at most 20,000 debts and pairs, and a cut-off 100,000. The limit also ends the read of the pairs.
In one run of the same case, the slowest deposit took 0.21 s, and the payments 12.5 s instead of 60 s, without an election.
The machine's load average was 33 instead of about 60.

**Cost.** The search gives up on smaller ledgers. Beyond its limit a close pays as in version 5, so the two
[open](pay-due-released-debt.md#what-remained-in-version-6) [issues](pay-due-pass-limit.md#what-remained-in-version-6) apply earlier.

**Test.** `TestSearchForUnlistedDebtsStopsAtItsReadLimit`.
