# One search for the distances to 64 hubs

## Problem

At 540,000 postings/s of `tiered`, the passes of a sweep took about 115 ms, of which 75 grew their breadth-first trees, and three quarters of that belonged to the 64 largest of 155 hubs.
The trimmed graph has only 30,000 nodes and 89,000 arcs, but each hub covered much of it six times, mostly to find under 40 cycles. A scan took 7 ns, probably in mispredicted branches.

## Options

| Option | Verdict |
|---|---|
| Skip the later passes of a hub whose tree has ended | Counted: that happens to none of the 16 largest hubs, and the passes that it spares are cheap. |
| Use a bit-parallel search to skip whole passes | [Rejected before](hub-sweep.md): most hubs have a cycle in every round. |
| Let its distances replace the trees | Reasoned about. They ignore funds, so with scarce cash every pass would search depth first through unfundable cycles. |
| Let its distances prune the forward tree | Chosen. The trees still decide what is fundable, and can only shrink. |

The first pass of each cycle length computes, for every node and number of hops, a word whose bit tells that a hub is within reach. That is one loop without branches over the live arcs for each hop.
It must be repeated for each length, because the shorter cycles empty the arcs that made everything near.

## Result

In 4 s of `bench/netting -shape tiered -rate 540000` with one worker, side by side and once, the passes took 0.84 instead of 1.10 s, with the same value. The distances took 0.06 s of that, the trees 0.3 and the commits 0.36.
At 1.1 million postings/s a sweep counts 38 instead of 54 million scans. With accounts funded at 10-25%, planning took 21.3 against 21.8 s, so the distances neither prune nor cost much there.

The remaining trees are those of the backward direction, of the smaller hubs and of the periphery. Preparing a sweep still takes 22 ms, off the planning goroutine.
