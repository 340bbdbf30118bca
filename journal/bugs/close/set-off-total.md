# A day's `set_off_amount` included the intraday set-offs

**Found by** two independent tests, of the money rules and of recorded requests.

**Symptom.** `day close` printed PAID 10.00 and PAID BY SET-OFF 1000.00, and `day verify` passed.

**Cause.** The statements summed every set-off, but only the payments of `$close` for `paid_amount`.

**Fix.** One record adds to both. `day verify` recomputes all totals of an index with `has_exact_totals`. Sealed days stay as they are, at no cost.

**Tests.** `TestTotalsOmitIntradaySetOffs` and `TestVerifyDaysFindsEachFault`.
