# The finder's checkpoint restored a rejection that a mandate had ended

**Found by** an independent test of [the checkpoint](../outcomes/rejected-cycle.md), on separate processes.

**Symptom.** While the finders were down, the debtor of a rejected debt gave a mandate and withdrew it. After their restart, the debt stayed withheld.

**Cause.** A ledger's open state has only the present mandate.

**Fix.** Each debt of a checkpoint has its ledger's cursor. The successor reads the debtor's events after that cursor, and forgets the misses if one
shows a mandate. Until then it passes the old cursor on. A change of a mandate also resets the counts with its event, not at the next plan.

**Cost.** One read of events for each debtor and ledger after a takeover. The debt stays withheld until that read, usually for a second.
If the ledger rejects the cursor, as after a restore, the rejection is forgotten.

**Test.** `TestCheckpointKeepsARejectionUnlessAWithdrawnMandateFollowsIt`.
