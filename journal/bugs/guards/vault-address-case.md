# An excluded address in mixed case was not excluded

**Found by** an independent test of the money rules.

**Symptom.** A withdrawal to it took the funds, and could not be voided. A pattern with capitals or an open `\Q` refused every withdrawal, and an attestor's name kept its spaces for good.

**Cause.** Beneficiaries were compared in lower case with the binding's texts as given, and the pattern was validated without its anchors.

**Fix.** Both comparisons ignore the case, also for existing bindings. A new binding is validated as it is used.

**Cost** (from the code, not measured). None is expected, because only two comparisons change.

**Test.** `TestVaultAddressesMatchInAnyLetterCase`.
