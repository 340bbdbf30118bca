# `--already-paid` succeeded and left the withdrawal pending

**Found by** an independent test of accepted losses. The member had repeated its request first, so the operator's was a duplicate, and the payout stayed on the list.

**Cause.** The flag is no part of the request's digest, and the command took any duplicate for a success.

**Fix.** The command fails unless the withdrawal has ended, and names `withdrawal confirm`. A program sees the state `PENDING` in its result.

**Cost** (from the code, not measured). None is expected, because only the command's exit status and message change.

**Test.** `approval.txtar`.
