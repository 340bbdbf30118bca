# A leftover allowance blocked deposits

**Found by** an independent comparison with outside services.

**Symptom.** With USDT's `approve`, every deposit failed after one refused deposit.

**Cause.** The command always approved the amount, and that token changes an allowance only from or to 0.

**Fix.** It reads the allowance, and resets one that is too low.

**Cost** (from the code, not measured). One call for each deposit, and a transaction if the allowance is reset.

**Test.** `TestDepositReplacesALeftoverAllowance`.
