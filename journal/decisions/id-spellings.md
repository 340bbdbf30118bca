# One function decides whether two IDs are the same

## Problem

A spreadsheet changes IDs, and a repeated import then posts or deposits them again. Debts and deposits had separate rules. For debts, the command asked about 150 sampled rows, with up to 15 digits, and only noticed a debt that was equal in every field. For deposits, the ledger tried 40 digits, but no pending approval. An independent test defeated each limit.

## Options

| Option | Verdict |
|---|---|
| Send every padding of every row as a check | 40 items of the member's quota for each row. |
| Store numbers without their zeros | It changes the IDs that members' systems look up, and misses those already stored. |
| A flag on each post, as deposits have | It is atomic, but puts up to 80 look-ups into the replicated path of posts, with a new wire format. |
| **A query returns the spelling in use, and the import posts under it** | Chosen for debts. It costs one item for each row. |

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

## Simultaneous imports

The query precedes the post, so three simultaneous imports of 20,000 rows in three paddings posted 45,604 debts. A lock between imports would need a lease and a fence on every post.

The query covers every earlier spelling, so the post need only see those since. A post with `is_id_resolved` and leading zeros stores their count under its number, and each such post reads that one record.
A number without zeros stores nothing. The same imports now post 20,000 debts.

## IDs that have lost digits

`2027.1` and `2027.10` can be two invoices, so they cannot be one ID, and no reader can tell a shortened one from a genuine one. But a spreadsheet only drops digits, so the possible originals of an ID can be listed.
The query looks them up after the spellings. If the row's ID is new, and an original has a debt with equal fields, the import refuses the row, unless the file has that original too.
An independent test found two faults in the first version. It sent the refused row under the original's ID, as a harmless duplicate, but a member's post executes one that awaits an approval; the row is now not sent.
And it left out rounding up, so that ascending numbers would never be refused, which posted such IDs twice. Covering it then refused a genuine ID in 5 of 10 files of consecutive numbers with one amount.
So a smaller original does not count if the file has an intact neighbour, which a spreadsheet would have rounded too. A genuine `...680` without one needs `--disable-check id-format` after an equal `...679`.

| Import of 200,000 rows on three cores, three runs alternated | Before, in seconds | With both changes |
|---|---|---|
| `1000000` | 2.9-3.1 | 3.0-3.4 |
| `0001000000` | 2.7-3.0 | 2.9-3.3 |
| `2027.10000001`, which has 90 originals | 1.6-1.8 | 4.2-4.7 |

## Still open

- A date has too many originals to list, in formats that depend on the locale. So have a rounded number of 18 or more digits (1,499 and more), and one that has also lost leading zeros.
  The reader refuses rounded numbers only if the file has no intact one.
- An ID that was rounded up passes if an intact neighbour was added to its file afterwards. So does a truncated one whose equal predecessor exists, because the ledger returns only the smallest original.
- A deposit has no query, and its ledger does not see the file. The same rule there would refuse an ordinary statement that lists equal deposits in descending order, so deposits' originals are not looked up.
