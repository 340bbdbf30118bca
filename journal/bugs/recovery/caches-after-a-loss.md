# Three caches outlived what they described

**Found by** an independent test of the recovery guide and of continuous backups.

| Symptom | Cause | Fix and test |
|---|---|---|
| A ledger that had lost a closed day never closed it again, and no later day closed, until the gateway restarted. | The closer read only the days after the last one that it had seen closed. | Each read checks that this day is still closed on every ledger. `TestDayThatALedgerHasLostIsClosedAgain` |
| With that fixed, the gateway still served and signed the lost day's digests. | It cached closed days as unchangeable. | The cache is emptied when the digests of the last closed day change. Those cover every earlier day. `TestRunningGatewayServesADayThatIsClosedAgain` |
| A backup directory that was mounted after the archive's start got manifests whose chunks were in the hidden mount point. The status stayed healthy. | The copier trusted its list of stored chunks while the descriptor matched. | Each copy lists the manifests, and reads the repository again if its latest is missing. That costs one listing. `TestLocationThatIsMountedLateGetsEveryChunk` |

The retest still failed in one of five runs, when the mount came between a copy's chunks and its manifest. The copier now lists the manifests
after each write too. If the preceding one is missing, it checks every chunk, and deletes a manifest that lacks one.

A time limit on the cache of closed days was rejected: closed days would then be unreadable during any ledger's outage.

The same test found that `cluster add archive` stopped the continuous backup, because an archive never updates its stored settings; the copier
now reads the cluster file's. It also found that `cluster add` preferred the archive's own machine for a replica, because it has the fewest nodes.
