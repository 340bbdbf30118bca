# `accept-loss --without` did not wait for a silent log archive

**Found by** an independent test of the operator's tools.

**Symptom.** No running witness knew the last commits. The ledger continued from a lagging replica, and the returning archive gave up its complete copy.

**Cause.** A replica asked the archive only if a witness had reported a missing commit, and the archive was that witness.

**Fix.** A replica that awaits writes always asks, and loads the copy if its log lacks the archive's last commit. The decision is refused until the archive has answered, unless it covers the archive's machine.

**Cost.** An archive on another dead machine must be replaced first, as the manual has always said.

**Tests.** `TestDecisionAwaitsASilentArchiveThatAloneKnowsTheWrites`, `TestDecisionCoversTheArchiveOnTheAbsentHost`.
