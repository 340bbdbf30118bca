# `--expect-total` made `net` accept a cut balance

**Found by** an independent test of the checks for damaged files.

**Symptom.** With the flag, `net` planned with a last balance of 5 instead of 500.00. Without it, the error recommended that flag.

**Cause.** The total covers only the obligations, but turned off the check of every file, also in `replay`.

**Fix.** It does so only for a file that it covers, and only that file's error recommends it.

**Test.** `TestNetRefusesACutOrShiftedFile`.

## A cut name, ID or ledger

An independent test of imports found the same mistake within a covered file: with the right total, a debt to `firm-12` was booked to `firm-1`. The total now lifts the check only for a cut amount.
An empty last urgency or deadline counts as cut too. A last reference does not, because it changes no payment and many whole files end in one.
`TestControlTotalDoesNotCoverACutNameOrID`.

**Cost.** A whole file that ends in such a cell without a line ending needs one, or `--disable-check control-total`, also with a total.
