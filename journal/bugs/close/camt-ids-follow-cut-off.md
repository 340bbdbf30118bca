# A camt.053 file's IDs followed its cut-offs and its gateway's release

**Found by** an independent test of the clients and connectors.

**Symptom.** A state from between a day's cut-offs and its seal was restored. The day closed with other balances under the same `MsgId` and `Stmt/Id`, so an importer drops the corrected file.
And a day that closed before `cluster finish-upgrade` had one `MsgId` from a new gateway, and another from one of 0.5.0.

**Cause.** The IDs hashed cut-off times, which such a restore keeps. The new rule applied to every index that the new binary had written.

**Fix.** Both IDs cover the SHA-256 of the ledger's index, which covers the day's statements and the earlier days. `MsgId` takes the last day's on each ledger of the file.
That applies if the index has `has_content_ids`, which the closer sets from version 8 on. Any other day has the IDs of 0.5.0, also if it is closed again before `finish-upgrade`.

| Rejected | Why |
|---|---|
| A hash of the member's own text | Both IDs precede that text, which is served in pages. |
| A hash of the closing balance | A lost set-off changes the entries, but not the balance. |

**Cost.** Nothing measurable, as the digest was computed already. A day that is sealed again can get new IDs for a member whose entries are the same; those keep their `AcctSvcrRef`.

**Tests.** `TestCamtIDsFollowTheContentOfEachLedger`, `TestCamtFileOfAnEarlierReleasesDayKeepsItsIDs`, `TestDayHasContentIDsOnlyIfNoEarlierReleaseCanServeIt`.
