# History by account

## Problem

The activity index names whole batches, and a batch lies in a columnar block that is decoded as a whole, with the locks of
the blocks that it refers to. One event of one member therefore cost its ledger's leader about 1 ms. A day on which 1 million
members read 77 events each would take over 20 core-hours. The aim was 20 us, with no rise in the cost of a posting, and with
files that release 0.4.0 can still open.

## One very large entry

A statement's page built a message for every event of its account in a batch, at 5 us each, and then skipped those of the
earlier pages. It now skips records without decoding them.
