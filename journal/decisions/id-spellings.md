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

## Several spellings in use

With `--disable-check id-format`, `009` and `09` can be two debts. The query returned the first, so `9` with the fields of `009` conflicted, counted as distinct, and was posted again. An independent test of the fix found that.
The query now takes the row's fields, and returns its own spelling, or else one whose debt has those fields, or else the first. `TestQueryPrefersTheSpellingWithEqualFields`.
A distinct `7` was also refused while `007` awaited an approval, because the check of a post ignored approvals: `TestOperatorsCheckConflictsWithAPendingPost`.

## The time of the look-ups

A new numeric ID has about 70 spellings, and each needs a look-up among the open debts, a SHA-256, and a look-up among the used IDs. The table has single imports of 200,000 rows into two ledgers with one replica,
on three cores that also ran the command and other work, three in a row for each line.

| Version | Seconds | The nodes' CPU seconds |
|---|---|---|
| 0.5.0, which sampled 150 rows | 1.3-1.4 | 0.5-0.6 |
| Every ID | 3.6-4.3 | 6.2-7.7 |
| The query skips the checks of a dry run, lists the spellings without allocations, and screens the used IDs in one batch; posts start after the first 500 rows | 3.7-4.6 | 4.6-6.2 |
| The look-ups of open debts prefetch too | 2.8-3.3 | 3.9-4.3 |

The look-ups now run beside the posts, which mostly wait for commits, but three cores were then fully used. More cores were not measured. The largest remaining part is 14 million hashes.

Only knowing which paddings a ledger has ever stored would remove them. That needs state that each post updates, and an upgraded ledger cannot derive it from its hashed IDs, so it was not built.

## Still open

- No spelling can be derived for an ID that has lost digits. The reader refuses a formatted number, and long numbers that may all be rounded. It misses rounded ones beside an intact one, `2027.10` saved as `2027.1`, and an ID that became a date.
- Two imports of debts that run at the same time, with different spellings, can both post.
