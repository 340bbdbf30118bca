# The Python example misread files, and exited 0

**Found by** an independent test of the clients.

**Symptom.** `25.000` posted 25.00, and a `value_date`, `debtor` or `currency` column was ignored. A rejected row stayed
rejected on the next run.

**Cause.** The example accepted any further column, compared values instead of counting decimals, and never sent `attempt`.

**Fix.** It takes exactly its four columns, unique IDs and plain digits with at most the ledger's decimals. It repeats a
rejected row once with `nextAttempt`, as the command line does.

**Cost.** A file with a harmless further column is refused.

**Test.** `TestExampleRefusesAFileThatItCouldMisread` and `TestExampleRepeatsARejectedPostOnceAsANewAttempt`.
