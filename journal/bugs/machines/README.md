# bugs/machines

- [An added ledger was placed on a machine with a full disk](addition-on-a-full-disk.md)
- [A controller's clock kept moved nodes from starting](controller-clock.md)
- [One crash during a drain stopped every group](crash-during-drain.md)
- [The upgrade left the daemons on the previous release](daemons-stay-old.md)
- [A drain never moved a replica off a slow machine](drain-of-a-slow-machine.md)
- [A drain took every spare](drain-takes-every-spare.md)
- [A gateway that started during an outage never learnt new addresses](gateway-keeps-old-addresses.md)
- [A graceful stop of a daemon left a connected majority fenced](graceful-stop-fences-majority.md)
- [The only controller deleted the keys when its replica moved](moved-controller-deletes-keys.md)
- [A cycle on an added ledger had no outcome after an interrupted addition](no-link-to-added-ledger.md)
- [A replica that had ever moved turned an empty disk into lost data](served-successor-with-empty-disk.md)
- [The operator did not learn of a shortage](shortage-missing-from-status.md)
- [The status advised an `accept-loss --without` that was refused](status-advises-refused-command.md)
- [`cluster status --wait` missed a live gateway](status-wait-misses-node.md)
- [Two successors in a group of five were never moved back](two-successors-block-each-other.md)
