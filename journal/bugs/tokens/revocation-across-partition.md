# A revoked token kept moving funds beyond a partition

**Found by** an independent test of the clients.

**Symptom.** A partition had one gateway and one ledger on its far side. `token revoke --participant` succeeded on the near side, and 20 s later the token transferred the member's whole balance on that ledger.

**Cause.** A gateway trusted its list of revocations while any ledger answered, and a revocation succeeded on a majority, or for a single token on one ledger. The two sets need not meet.

**Fix.** A write on funds or debts needs an answer from half of the initial ledgers within the last 2.5 s. A revocation that at most half have stored says `is_incomplete`, and the command exits with 1.

**Options.** No design keeps both the promise and every write on the far side, which cannot tell a partition from stopped ledgers. A majority for the gateway would stop a cluster of two
ledgers at one fault, so the gateway needs half and the revocation more than half. Locks and submissions continue, because their outcomes are promised.
The first fix also admitted ordinary posts; a second test emptied an account with one, through its intraday payments.

**Cost.** While over half of the initial ledgers are down, posts, deposits, transfers, payments and changes of debts on the others are `UNAVAILABLE`.

**Left.** On the far side the token can still read and lock legs, until the partition ends (`TestKnownIssueRevokedTokenReadsNothingBeyondAPartition`).
That side holds the same as if the other ledgers had stopped and nothing were revoked. An honest member must then still read, lock and claim its legs, so no design refuses those. Its other reads could be refused, but
a member would then see no balance on a running ledger whenever over half of the others are down.

**Test.** `TestGatewayThatHearsUnderHalfOfTheLedgersMovesNoFunds`.
