# Funding advice

## Problem

"Your account lacks funds" named neither ledger nor amount, and nothing said which deposit would clear the most. The answer
depends on other firms' balances, which must stay hidden, and computing it must not delay planning.

## Decision

A dry run of the finder's own rule, shortest cycles from each newly funded account in rounds, on a shared copy with an undo
log. The maximum circulation was not tried: the finder does not run it after a deposit, and it takes seconds.

**Round the inputs, not only the quote.** The first plan rounded only the quote. A member can add a cycle of its own of any
size, shift the sum across a rounding boundary and so bisect another firm's balance. The copy therefore holds the middle
of each balance's range of three binary digits. The middle is off by at most 12.5%; the lower end would be up to 20% too low.

**Copy in parts.** 906,000 debts took 0.5 s to copy on a loaded machine, too long for one step. The parts are not one
consistent state, which an estimate tolerates. One debtor is never split: the longest part took 57 ms there.

## What was tried

Single runs on 32 shared cores at a load average near 85.

| Option | Result | Kept |
|---|---|---|
| Searches from other firms' receipts, with a limit of 0, 8,000 or 100,000 arcs | No difference: 100 of 100 quotes within 10% on `tiered`; with the first two, 198 of 200 on `sparse` | 8,000, as in the finder. The guess that this limit decides accuracy was wrong. |
| Only searches from the account | Each reads all of a hub's debts. A hub with 10,000 mutual debts was quoted 2.5% of them. | No |
| A hub's debts singly first | That hub is quoted in full. No gain for the busiest `tiered` firms. | Yes |
| Passes from wide cycles to narrow ones | 3% more for the busiest firm, and nothing for the next four | No |
| 200 million arcs a trial instead of 5 million | 1.6 times the quote for the busiest firm, in 11.7 s instead of 0.75 s | No: a query has 5 s |
| One order of equally short cycles | One of 298 deposits cleared 12% of its quote. The dry run chose a cycle that returns the deposit to its account, and the finder one that does not. | No |
| The worse of two orders, for the smaller deposits | The worst of those 298 is 85%. On 3,000 new books the worst is still 10%, so this removes only some such cases. | Yes |

## The busiest firms

Each of a dealer's debts had a search of its own, and each expanded the same other dealers, so the limit ended the trial early. The
guess that wide cycles first would help was wrong (3%, above): the work went into searches that fail. `hubSearch` labels once, for all
ledgers' trials, who can reach the dealer in how many hops, and then searches depth first without retrying a dead end. It can miss a cycle
whose only path an earlier one crossed, so the ordinary search still follows. The best quote, in billions of minor units, on the `tiered` book:

| Dealer's rank | 1 | 2 | 3 | 4 | 5 | 10 | 20 | 50 | 100 | 150 |
|---|---|---|---|---|---|---|---|---|---|---|
| Separate searches | 14 | 3.9 | none | 59 | 36 | 11 | 6.7 | 6.9 | 1.4 | 0.8 |
| `hubSearch`, in the same 0.4 to 1.1 s | 14 | 5.7 | none | 81 | 61 | 21 | 8.7 | 7.3 | 1.4 | 0.8 |
| Separate searches with 80 times the limit, in 1.3 to 15 s | 14 | 5.7 | none | 83 | 61 | 22 | 8.8 | 7.1 | 1.4 | 0.8 |

The finder then cleared 0.99 to 1.05 of the first five's quotes. The third has no option without any limit either.
