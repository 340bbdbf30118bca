# Why a few cycles settle minutes after their last posting

## Problem

`bench x10` and `x10-mixed` had a p99 of 1.2 s and a maximum of 280 s. `bench scarce --rate 120000` had a maximum of 85 to 168 s even
from the event that made a cycle fundable. The guesses were amendments, debts behind a pair's oldest 64, the dust rule, and
a search that is lost until a later event.

## `x10`: the payer has no cash

The day funds each account with exactly its debts, and 9 transfers a second spend the funds of a debt that was just posted. That
payer stays short until another cycle pays it, which can be at the end of the day. The summary timed cycles from their funding
only on days with `--liquidity` below 1.

With that measure forced on (`bench x10 --rate 3000 --participants 60000 --duration 70s --backlog 100000 --changes 100`), the
maximum was 68.5 s from the last posting and 2.3 s from the funding. All 378 cycles that took over 3 s had waited for a receipt, and
settled within 1.4 s of it.

Every generated day with changes now reports both. On a funded day only the accounts that a change names are followed, which
needs no memory for the other millions. An account that is not followed can only overstate a latency.

## `scarce`: dust, and cash that rounding hides

`bench/netting -shape tiered -rate 30000 -duration 150s -liquidity .1 -liquidity-range .15 -seed 5` ran with a record of why each
account had been unfunded in the finder's view. Of 3,069,708 cycles, 224 were planned over 3 s after their funding.

| Cause | Cycles | Longest wait |
|---|---|---|
| The dust rule, until the payer posted again | 169, of which 164 were themselves under 1/64 of their smallest debt | 33 s |
| The dust rule, until the payer's cash reached 1/64 of the debt | 13 | 23 s |
| Other cycles kept taking a payer's cash, down to what rounding hides. Its ledger still showed enough for a sliver | 42 | 11 s |

Each of the 224 followed, within 1.5 s, the moment at which one of its payers' cash became usable, so no search was lost.
The oldest 64 cannot delay a cycle: a pair's nettable amount is positive while any obligation is free.

The wait for the dust rule lasts until the payer's next posting, so its maximum grows with the length of the run.

## Options

| Option | Verdict |
|---|---|
| Time a cycle from any posting of a payer | Less strict: a dealer posts all the time, which would hide a lost search. |
| Allow one more dust cycle each second while postings arrive | Reasoned about. A few cents would then circulate among three firms all day, with a statement line each second. |
| Reset the rule on a receipt from a cycle that is not dust | Reasoned about. It ends, but a receipt from a dust cycle still waits, and slivers multiply. |
| Keep the rule and the measure | Chosen. The measure overstates these cycles, and `docs/concepts/netting.md` lists the rule as a limit. |

The rule is per account, so it also held 5 cycles that were not dust. Telling them apart needs amounts in the search.
