# A backup held submissions that had no outcome

**Found by** an audit of a cluster that was restored from a backup under load.

**Symptom.** The audit failed `outcome_bound`: some submissions got their refusal only when the restored cluster started.

**Cause.** A backup waited until no leg was open. The shards kept admitting cycles for the paused ledgers to refuse, and the
snapshots caught those. Waiting for the shards alone cannot help, because under load they are never without such a cycle.

**Fix.** Once the ledgers are drained, the backup holds each shard's admission, waits until no cycle is in flight, and captures.
The hold is a lease of 2 s that the backup renews, so it also ends if the backup dies, and in a restored shard. A gateway repeats a
held submission, and a found cycle is refused with `LEDGER_PAUSED`. A shard before version 5 has no hold, and is captured as before.

**Cost.** The pause is longer by about one commit of the slowest ledger. A submission that is held for 10 s is refused with
`COORDINATOR_UNAVAILABLE`. A backup fails at `--max-pause` if a shard cannot finish a cycle. `audit --outage all` stays, for earlier
backups and for outages of a whole cluster.

**Tests.** `TestBackupHasNoSubmissionWithoutAnOutcome` in `internal/operator/cluster`, and `TestSubmissionWaitsForAHoldOfAdmission`
in `internal/settlement/outcome`.
