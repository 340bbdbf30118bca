# Any refusal raised the fees

**Found by** an independent comparison with outside services.

**Symptom.** After 45 refusals for lack of ether, an attestor paid 200 gwei on a market of 1.

**Cause.** Each attempt was outbid, whether or not a transaction was waiting.

**Fix.** A failed attempt counts only if it was underpriced, or if the node has a waiting transaction with its nonce and funds were not the cause.

**Cost** (from the code, not measured). A query of the waiting nonce after a failed attempt.

**Test.** `TestRefusalForLackOfEtherRaisesNoFee`.
