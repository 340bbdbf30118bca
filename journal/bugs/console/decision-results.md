# The console showed refused and repeated decisions as done

**Found by** an independent test of the console.

**Symptom.** A refused Confirm removed its row like a success, and the refusal was 1,700 px above the view. A second operator who confirmed a confirmed payout read "done". A decision was sent only once, and an unresolved move showed only on its own page. Page 2 of a list lost the warning that a ledger was down.

**Cause.** Decisions had a panel of their own, without the retries of other writes, and it ignored who had decided. The gateway names a skipped ledger only in the page that skips it.

**Fix.** Decisions use `WritePanel`. Its results are fixed to the window, and failures stay until they are dismissed. `duplicate` cannot tell a retry from another operator's decision, so the console reads `account`, which only the deciding request ID gets. Its page tokens carry the skipped groups.

**Cost.** A page sends one decision at a time.

**Test.** `TestDecisionsOnWithdrawalsShowTheirTrueResult`, `TestDecisionThatIsRetriedThroughASecondGatewayIsDone`, `TestWithdrawalsOfAVaultAndOfALedgerThatIsDown`.
