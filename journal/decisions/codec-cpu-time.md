# The CPU time of the columnar codecs

## Problem

In the merged profiles of ledgers, shards and the archive under `tiered --rate 420000`, the codecs of [history](columnar-history.md) and of [log entries](bytes-for-a-posting.md) took 22%.
