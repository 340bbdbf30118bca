# The console and `cycle get` showed guessed, partial or mislabelled figures

## Found

An independent test of the console in Chromium, on real clusters, compared with the command line.

## Causes and fixes

| Shown | Cause | Fix |
|---|---|---|
| Overdue escrows that exceeded the escrowed funds | The table and the counts included set-off legs | Set-off legs are listed apart and marked. The counts are named as what they count, legs |
| Ten debts that other cycles had settled, as those of a refused leg | The gateway listed the pair's oldest debts | `candidate_debts` has a debt only if the pair had no other, and no ledger accepted the leg |
| Exact totals that fell when a shard died | The sum skipped that shard | They are marked as lower bounds, and have no shares |
| "Oldest first", shard by shard | Only the descending list was merged | `CYCLE_SELECTION_FINISHED` uses the same merge |
| "No deposit was found" and no closed days while a ledger was down | Neither section reported the outage | Each has a notice |
| "cancel 20.00" for a write-off of 130.00; "amend 150.00" for a new date | The amount was the debt's remaining total | A cancellation shows the write-off; an amendment the new total and date as details; a hold its holders |
| No addition of a member by `participant add` | Only `AddMember` asked the registry to list it | `ConfigureParticipant` does too |
| No word of a refusal that arrived on another page | Only the debt's page showed results | Every page shows it until the debt is opened |
| An old value date, or a hold of a paid debt | Notices and badges ignored the present state | They show only while they hold |
| "Expired" for a skipped date; one space for two in an ID | A generic message; collapsed white space | The gateway's dates are shown; white space is kept |

An event has a debt's whole write-off, not that of one action. After an amendment that lowered the debt, a cancellation
therefore shows both together, and says so.

## Cost

A refused leg of a pair with several debts names none. With several shards, a page of `CYCLE_SELECTION_FINISHED` reads
each shard up to twice, and a page token of 0.3.0 is refused with `INVALID_ARGUMENT`, as a new one is by 0.3.0.

## Tests

`TestConsoleFigures`, `TestConsoleWithTwoShards`, `TestRefusedFoundCycleGuessesNoDebts`, `TestConsoleWritesOnlyOnRequest`.
