# A dry run misreported rows above the approval threshold

**Found by** an independent test of the clients and connectors, which compared 188 random dry runs with their imports.

**Symptom.** A member's resubmission, and a row of an operator whose token another token had issued, counted as awaiting an approval. The import posted the first and rejected the second.
A row of a suspended debtor counted as rejected, but the import stored it for an approval.

**Cause.** The dry run assumed the result of a resubmission. The ledger's check ignored the delegation, and checked the post itself before the threshold, unlike the write.

**Fix.** The dry run makes the import's attempts with the same function, and asks for their results. The check and the write share `checkNewApproval`, and take their steps in one order.
A query cannot run the write itself, because it reads the used IDs concurrently with later entries. A test therefore compares the two in 192 combinations.
The tester's random comparison then had no difference in 418 imports.

**Cost.** With `--resubmit-rejected`, a batch that has a rejected approval is checked twice.

**Tests.** `TestCheckOfAPostHasTheResultOfItsWrite`, `approval.txtar`.
