# An import missed running payment terms

**Found** by an independent test of the [rule for payment terms](import-misses-short-dates.md#phrases-and-payment-terms), before its release.

**Symptom.** A recent invoice with `30 Days`, `N30` or `Net 30 EOM` loaded as due at once, and a close paid it early. An overdue one
was refused beside the period `Jan 2027`, or beside its past due date.

**Cause.** A term had to be one of a few spellings at the end of its cell, and `EOM` was ignored. It was added to every date of the row.

**Fix.** Under a header that names payment terms, the spelling is irrelevant: the term is the cell's largest number. With a word for month,
the later of the two readings of "end of month" applies. If a header names the invoice date, the term is added only to that.

**Cost.** A code such as `Z090` under that header counts as 90 days, and so would `Cabinet 90`. Under another header, `30 days` and `N30` are still
no term, because they are also a duration and a part number, whereas the part number `NET-50` is one. There, a number above 99 needs a unit, except 120, 150 and 180.
A term that counts from a later delivery date is counted from a known invoice date.

**Tests.** `TestEveryNumberUnderATermsHeaderIsAPaymentTerm` and the three after it. The cell `Cabinet 30`
had to load under the header `Terms`; it now must load under another.

## Other quantities, units and headers

An independent test of that fix found overdue invoices refused for `Net 30, $100 late fee` or `1.5% per month`, because every number and
word for month counted. A close paid `2 weeks` (read as 2 days) early, and `30 Days` under `Term`, `Billing Terms` or `AP Terms`.

**Fix.** Amounts, weights, interest rates and warranty periods are removed from the cell first. Weeks and years in English and German
are converted, and those headers are recognised.

**Cost.** A lease's `12 months` under `Term` counts as a payment term. So do `100 € late fee` and, under `Terms of Delivery`, `DAP Dock 120`.
`--column value_date=` loads such a file.

**Tests.** `TestOtherQuantityUnderATermsHeaderIsNoPaymentTerm` and the two after it.

## Still open

`N30`, `30 days` and `Net 100` load under another header, where they are also a part number, a duration and an amount. So do a number in words,
an unknown unit, `0030`, `2-month` and a term from a later date than the invoice's: `TestKnownIssueFaultThatLeavesAValidFileIsRefused`.
`TestKnownIssueUnrelatedNumberUnderATermsHeaderIsIgnored` has the unrelated numbers that still cause a refusal.
