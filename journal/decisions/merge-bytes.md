# Fewer bytes in merges, and no bursts

## Problem

`tiered --rate 420000` on 32 cores wrote 418 MB/s, and [the disk](disk-bandwidth.md) sustains 400 to 500. Used IDs and keys were 41 MB/s each, of which flushes
were about 23 and 16. Their merges came in bursts of over 110 and 80 MB/s, on a group's three replicas in the same seconds. Both shares grew with the run, as further levels began to merge.
