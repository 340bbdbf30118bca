# bugs/imports

- [An import assumed that debts were due, and that a file was whole](assumed-meaning.md)
- [A statement's debits were deposited, and its credits skipped](bank-statement-directions.md)
- [A file of members was accepted although it was cut off](cut-member-file.md)
- [An import with `--disable-check id-format` dropped a deposit](disabled-check-drops-deposit.md)
- [An import with `--disable-check id-format` posted its earlier rows again](disabled-check-posts-twice.md)
- [A dry run counted the addition of a look-alike as applied](dry-run-accepts-lookalike.md)
- [A dry run misreported rows above the approval threshold](dry-run-misreports-approvals.md)
- [A dry run did not count the rows that need an approval](dry-run-misses-approvals.md)
- [A dry run omitted a row whose approval was rejected](dry-run-omits-rejected-approval.md)
- [The Python example misread files, and exited 0](example-misreads-files.md)
- [The Python example ended with a traceback on a proxy's reply](example-proxy-replies.md)
- [The Python example stopped at a reply without a verdict](example-stops-on-broken-reply.md)
- [A row that its token could not post stopped an import, or was never posted](forbidden-rows.md)
- [A saved file was posted or deposited again](id-spellings.md)
- [An import dropped rows without a word](import-drops-rows.md)
- [An import gave up 20 s into one ledger's outage](import-gives-up-in-outage.md)
- [An import hid the quota that had stopped it](import-hides-quota.md)
- [An import posted euros as dollars](import-ignores-header-currency.md)
- [An import posted what its file did not mean](import-misreads-files.md)
- [An import missed or misread due dates](import-misses-due-dates.md)
- [An import missed dates with several words or combining marks](import-misses-multiword-dates.md)
- [An import missed running payment terms](import-misses-payment-terms.md)
- [An import missed complete dates beside punctuation](import-misses-punctuated-dates.md)
- [An import missed `15/09` and months in other languages](import-misses-short-dates.md)
- [An import took ordinary text for due dates, and missed due dates in text](import-ordinary-text-as-dates.md)
- [An import refused ordinary descriptions and addresses](import-refuses-descriptions.md)
- [An import refused three ordinary forms of a file](import-refuses-ordinary-forms.md)
- [A large import of rows that were refused earlier never ended](import-stalls-on-rejected-rows.md)
- [An import took `Main` and `pcs` for months](import-takes-prefixes-for-months.md)
- [An import takes ordinary words for months](import-takes-words-for-months.md)
- [An import missed dates and subtotals in spellings that it did not know](import-unknown-spellings.md)
- [An invalid row lifted a ledger's cap](invalid-exception-lifts-control.md)
- [A signed statement lost credits, and an unsigned one deposited debits](labels-against-signs.md) (known issue)
- [A debit with a longer label was deposited](longer-debit-label.md)
- [Imports that could not finish](needless-refusals.md)
- [A repeated import undid a cap and a rejection](repetition-undoes-decisions.md)
- [Simultaneous imports, and IDs that had lost digits, posted a debt twice](simultaneous-and-shortened-ids.md)
- [`INV-1` was posted beside a stored `="INV-1"`](text-beside-stored-formula.md)
- [`--expect-total` made `net` accept a cut balance](total-accepts-cut-balance.md)
