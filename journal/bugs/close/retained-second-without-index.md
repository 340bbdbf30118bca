# A statement omitted the first second of retained history

**Symptom.** Without commit delays and with `history_retention=11s`, a cycle that settled right after the first close was missing from
its payee's statement 25 s later, although its day was still open. It happened in 9 of 11 runs. With commit delays it did not
in 34 runs, because the cycle then settled in a later second than the close. Load and the time of day were wrong guesses.

**Cause.** A close holds the horizon at a millisecond. The time index has one key for each second, which is written with that second's
first batch. If that batch precedes the horizon, the key expires, and a statement starts at the next second although the batches
between are retained. A statement with an explicit start got `CURSOR_EXPIRED` for the same reason.

**Fix.** From version 7, the ledger rounds the time that it retains down to a whole second. Rounding in the close would have
covered only days, and not unfinished cycles. `TestStatementHasEveryEntryFromTheRetainedTime` fails without the fix for both kinds of start.
