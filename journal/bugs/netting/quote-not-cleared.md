# A deposit cleared a tenth of its quote

**Found by** the project's own test that deposits quotes on random books: 0.10 to 2.46 times the quote cleared.

**Cause.** The quote was one dry run. The finder takes equally short cycles in another order, which decides whether a deposit
returns to its account, and the run saw other firms' funds as the middle of a range. It also ignored escrow caps.

**Fix.** `cleared` is now a lower bound for every order (`advice/quote.go`), and the dry run is `estimated_cleared`. The finder
stops when the deposit is spent, or when each cycle through its account has an exhausted debt or account. If only the member's
own cycles can have exhausted that, they have cleared at least the width of the cycle, with others' funds at the lower end of
their range. The quote is the largest of these, and at most the deposit:

| Bound | Why no other cycle interferes |
|---|---|
| The sum of the mutual debts with creditors that owe nobody else | Each cycle passes at most one of them, as its last payer. |
| The widest cycle, if the member is on every cycle that its debts lead to | There is none. |
| All mutual debts, plus the widest cycle apart from them, with funds and caps rounded down to three binary digits | On an idle finder, other cycles need the first receipts. Cycles of two hops go first. |

A capped account counts for at most 64 cycles. The third bound is an argument about timing, not a proof:
a dealer's cycles start over many steps, during which receipts arrive.
A book built for it broke the first version, with a dealer whose lock window delayed its cycles. The bound is therefore
not used if the dry run could fill such a window. A truncated answer has quotes that hold, and says that deposits may be missing.

**Rejected by reasoning.** The least of several dry runs is still a sample. A finder that follows the quoted plan would lose it
in a takeover, and let a member choose others' cycles. Without the timing argument, the bound is 0 in any large connected book.

**Cost.** Quotes are lower: on a `tiered` book of 38,000 debts, a median of 0.89 of what cleared for 200 firms, and 0.38 to 0.83
for the five busiest. `FundingOption` has one more field, and the copy of the graph one more byte for each account.

**Tests.** `TestDepositClearsAtLeastItsQuoteOnRandomBooks`, `TestDealerClearsItsQuoteWhileReceiptsCompeteForCash`,
`TestAdviceNamesNoDepositForAnAccountWithTheLeastCap`.
