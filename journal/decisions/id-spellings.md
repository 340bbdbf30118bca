# One function decides whether two IDs are the same

## Problem

A spreadsheet changes IDs, and a repeated import then posts or deposits them again. Debts and deposits had separate rules. For debts, the command asked about 150 sampled rows, with up to 15 digits, and only noticed a debt that was equal in every field. For deposits, the ledger tried 40 digits, but no pending approval. An independent test defeated each limit.

## Options

| Option | Verdict |
|---|---|
| Send every padding of every row as a check | 40 items of the member's quota for each row. |
| Store numbers without their zeros | It changes the IDs that members' systems look up, and misses those already stored. |
| A flag on each post, as deposits have | It is atomic, but puts up to 80 look-ups into the replicated path of posts, with a new wire format. |
| **A query returns the spelling in use, and the import posts under it** | Chosen for debts. It costs one item for each row, and needs no replicated rule. |

`lookalike.FindSpelling` lists the spellings for both, and `GetShortestSpelling` applies the same rule within a file. A row under a known spelling is an ordinary repetition, so the ledger compares its fields, and an extended file loads instead of being refused.

## Still open

- No spelling can be derived for an ID that has lost digits. The reader refuses a formatted number, and long numbers that may all be rounded. It misses rounded ones beside an intact one, `2027.10` saved as `2027.1`, and an ID that became a date.
- Two imports of debts that run at the same time, with different spellings, can both post.
