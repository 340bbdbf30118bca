# A replica that had ever moved turned an empty disk into lost data

**Found** by an independent test of drains and power cuts.

**Symptom.** After a power cut, one machine returned with an empty data disk. If its replicas had once been moved or replaced, every group reported that their predecessors may have held the only copy, and needed `accept-loss`.

**Cause.** Only the data directory recorded that a successor had caught up.

**Fix.** The node also writes that, with its generation, to the file `served` beside its node file. An empty disk then counts like that of any other replica. The fact never becomes false, so an old copy of the file can only delay a start.

**Rejected.** Deriving it from the cluster state: a replacement on the same machine, and one by 0.5.0, leave no record there.

**Cost.** One synced write for each successor. A successor whose node directory is read-only, or is lost too, behaves as before.

**Test.** `TestSuccessorThatHasServedCatchesUpWithAnEmptyDiskAfterAPowerCut`.
