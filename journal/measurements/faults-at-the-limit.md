# Faults at full load on separate machines

## Question

On eight machines near their limit, release 0.5.0 stalled for 7 s in a paying close, had a p99 of 24 s with one slow disk, and drained a backlog slowly after a power loss.
Does version 8 still do so at its own limit, and does it keep every confirmed write? One machine cannot tell: its nodes share the disk and the cores, and it has no power loss.
