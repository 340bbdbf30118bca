# What a finder loads, and how it starts

## Problem

With 24 million debts that were not due, each finder held 97 bytes for each, only to explain `CHAIN_NOT_DUE`. To start a finder, the ledger's leader
sorted all of them into one answer. That took 68 s, doubled the leader's memory and delayed a write by 5 s.

## Options

| Part | Option | Verdict |
|---|---|---|
| Explanations | Keep a set of the pairs that have such a debt | It still grows with the debts, and needs a count for each pair to forget one. |
| | Ask the ledgers for held debts too, and keep no table | A bounded look-up would miss a hold far from the explained debt. Holds on due debts are few, so their table stays. |
| | Ask the ledgers about the participants that the search has reached, and search again | Chosen: up to 7 queries of 256 debtors and 256 creditors, within 1 s. A miss gives `NO_CYCLE`, whose text now says "due debts" and so stays true. |
| Pages | One query for each range of debtors, each at its own cursor | Not built. A claim changes two accounts, which may be in pages of different cursors, so each event would have to be split. |
| | One captured view, sent in pages of 256 KiB while it is read | Chosen. The replica holds one page, and the finder about 10 bytes for each pair until it has decoded them. |
| Source | A follower, after its read barrier | Chosen. The leader answers if no follower does. |

The reduced event stream also omits the post of a debt that is not due. The finder's heap was 26 MiB before and after 600,000 such posts.

## A restart on a netted graph

A restarted finder planned all loaded debts as one minimum-cost flow. What is left after netting is one large component of cycles above 8 hops. The solver
took 35 s for a million debts of that kind, and meanwhile no deferred search ran and the debts of the outage waited. The earlier restart benchmark has an acyclic backlog, and so never showed it.

From 50,000 loaded debts on, the finder now searches 256 evenly spaced pairs. If under an eighth lie on a fundable cycle, it searches a set of feedback edges instead,
as a standby does after a takeover. A solver that has no result after 2 s also stops holding back the deferred searches. Sweeps still wait for it, because they share its job.
[released-debts.md](released-debts.md#result) has the times.
