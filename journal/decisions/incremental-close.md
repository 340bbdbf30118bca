# A close follows the day's work

## Problem

A close read every open debt into a gateway, due or not, and kept each payment of the day there. With 24 million forward-dated debts and none due it took
85 s, and 234 s with `--pay-due`. With 10 million due, the gateway needed 2.5 to 6.2 GiB, depending on their netting.

## What a statement needs

A statement lists the day's payments with their debts' references, and the debts that were due and stay unpaid. Nothing in it concerns a debt that is not due,
with one exception: a leg's record has the references only of a debt that it closes. A debt that a leg has paid in part was due then, so it is still due, or has
closed, or has been postponed. The last two write a complete record into the same journal. So the due debts and the journal suffice, and no format changes.

| Option | Verdict |
|---|---|
| Carry yesterday's unpaid debts forward, and apply the journal | It reads less from the ledger, but each statement would inherit every earlier error, and the first needs a full read anyway. |
| List only the changes of the unpaid debts | An overdue debt would be stored once instead of daily, but members would be told less than before. |
| List the debts with `due_until_ms` | Chosen. A ledger of release 0.4.0 answers that query too, so a rolling upgrade needs no second path. |

## Bounded memory

Two external sorts replace the maps. The first joins, by debtor and ID, the listed debts, their later changes and the partial payments. A payment whose own record has
its references skips it, which is most. The second orders entries and unpaid debts by account. Each keeps 32 MiB, and 64 KiB for each run, so only the accounts stay
in memory. The files have no name, so a crash leaves none.

The statements of the old and the new code were equal on 1,500 random histories with payments, legs, amendments, holds and cancellations on both sides of the cut-off.

## Numbers

One ledger with one replica and 1 million members, on four cores of a machine with a load average near 100. Each figure is one run.

| 24 million forward-dated debts; seconds | The day of their posts | A later day | With `--pay-due` |
|---|---|---|---|
| Release 0.4.0, in an earlier run, also on four busy cores | 85 | not measured | 234 |
| Only the due debts are listed, but the ledger scans all in memory | 40 | 20 | 34 |
| The ledger keeps them on disk (with 12 million) | 16 | 2.7 | 2.4 |
| The ledger also leaves the posts out of the journal's pages | 9.2 | 2.1 | 1.8 |

The 2 s are the million accounts, each of which gets a statement. The other 7 s are the ledger's decompression of 24 million posts on one core. An index of the batches
that have only posts would remove that from this test, but not from a real day, whose batches mix posts and legs, so it was not built. Reading several ranges at once
would take further cores from the leader.

| 10 million due and unpaid | Gateway's peak | Gateway's CPU time | Duration |
|---|---|---|---|
| Release 0.4.0 | 2,528 MiB | 105 s | 162 s |
| Now | 666 MiB | 110 s | 307 s, while other tests shared the four cores |

The gateway's peak was 594 MiB with nothing due. This close is no faster than before: it writes each debt into two statements, and compression is over half of that step.
