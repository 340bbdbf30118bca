# One cut link from the finder stopped netting on a ledger

**Found by** an independent test with a recorded history.

**Symptom.** With the link between the active finder and one ledger's leader cut, funded cycles stayed open. The finder
reported `idle`, and the standby, which heard the ledger, never took over.

**Cause.** A finder renewed its lease while it heard any ledger, and `idle` ignored the others.

**Fix.** An active finder that does not hear every ledger polls the standbys, and releases the lease if one hears more three
times in a row. It is not idle meanwhile. A subscription to a follower was considered, but helps neither a finder that must
first load the ledger nor one that is cut off from the whole group.

**Cost.** Finders may read each other's status. One of release 0.3.0 refuses that, and gets no handover. If no finder hears
every ledger, the cycles through the missing one still wait.

**Tests.** `TestFinderThatIsCutOffFromALedgerHandsOverToAStandby`, `TestFinderThatDoesNotHearALedgerIsNotIdle`.
