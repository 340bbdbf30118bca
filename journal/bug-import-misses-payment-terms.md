# An import missed running payment terms

**Found** by an independent test of the [rule for payment terms](bug-import-misses-short-dates.md#phrases-and-payment-terms), before its release.

**Symptom.** A recent invoice with `30 Days`, `N30` or `Net 30 EOM` loaded as due at once, and a close paid it early. An overdue one
was refused beside the period `Jan 2027`, or beside its past due date.

**Cause.** A term had to be one of a few spellings at the end of its cell, and `EOM` was ignored. It was added to every date of the row.

**Fix.** Under a header that names payment terms, the spelling is irrelevant: the term is the cell's largest number. With a word for month,
the later of the two readings of "end of month" applies. If a header names the invoice date, the term is added only to that.

**Cost.** A code such as `Z090` under that header counts as 90 days, and so would `Cabinet 90`. Under another header, `30 days` and `N30` are still
no term, because they are also a duration and a part number, whereas the part number `NET-50` is one. There, a number above 99 needs a unit, except 120, 150 and 180.
A term that counts from a later delivery date is counted from a known invoice date.

**Tests.** `TestEveryNumberUnderATermsHeaderIsAPaymentTerm` and the three after it. The cells `Net 120.00`, `net 25 kg` and `Cabinet 30`
had to load under the header `Terms`; they now must load under another.
