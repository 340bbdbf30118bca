# Sites in the cluster file

## Problem

`cluster init` assigned nodes to hosts in turn. With `--hosts a1,a2,b1,b2,c1,c2`, all 15 groups had two replicas in one site, and
nothing could say so, because the cluster file knew only addresses.

## Options

| Option | Verdict |
|---|---|
| A site on each node | Cannot describe a spare, which has no node |
| Sites in the stored settings | Every change of a label would need `cluster restart`, and a quorum of every group, also while a site is down |
| **A list of machines beside the nodes** | Chosen. It is left out without sites or spares, so release 0.4.0 still reads such a file |
| Reordering the hosts, and keeping the assignment in turn | Works only for sites of equal size, and not for a later addition or move |
| **One ranking function for creation, growth and moves** | Chosen. Without sites it yields the old assignment |
| Refusing two sites | They cannot survive a site's loss in any placement, but users have them. They get a warning. Three sites with an avoidable majority are refused |

The log archive goes to the second preferred site. Every commit waits for it, so the far site would cost 70 ms instead of 20, and the
leaders' site would lose it together with them.

A local cluster has one host. Loopback addresses for each site would have made it look like separate machines to every command, and exist only on
Linux. It has a flag instead, and derives each node's site from its number. The round trips belong to that flag and are no fault: as a fault that
starts with the load, they would count as slowness, because replicas remember their shortest round trip.
