# A late witness that had not restarted was ignored on a slow clock

**Found by** an independent test of the [term IDs](returned-disk-after-compaction.md), on real processes.

**Symptom.** A ledger was rolled back within one term while the other nodes were paused, and started with its clocks 30 s behind. It served
without a confirmed deposit, also after those nodes had resumed.

**Cause.** A witness reports a saved commit only from before its own start. Its other times count only inside the restart gap, which ended
before the commit. The term's ID matched, because the disks had the first entry of that term.

**Fix.** A witness keeps the time of the last reply with each term ID. A commit is lost if the applied history starts its next term
before it has reached that time. Both times are those of entries, so no clock matters.

**Cost.** 7 bytes for each witnessed term, and a copy of up to 8 pointers for each batch of replies with a later time.

**Tests.** `TestLostEndOfATermIsDetectedWithSlowClocks`, `TestMergedReportHasTheLastTimeOfEachWitnessedTerm`.
