# decisions

- [Actors on events, and searches by counterparty](actors-and-search.md)
- [Apply the netting window only where it pays](adaptive-netting-window.md)
- [Cycles are admitted by measured capacity](admission-by-capacity.md)
- [What a posting costs in a ledger's `Apply`](apply-cost.md)
- [The files of the log archive](archive-store.md)
- [A retry is a new swap with a new hashlock](attempts-with-new-hashlocks.md)
- [The audit continues from a checkpoint](audit-checkpoints.md)
- [The audit reads a closed day ahead](audit-read-ahead.md)
- [What proves a backup complete, and what dates it](backup-proofs.md) (known issue)
- [Backup and restore across independent groups](backup.md)
- [Batch windows](batch-windows.md)
- [Bounded reads, exact lists and final statements](bounded-reads.md)
- [Fewer bytes for a posting](bytes-for-a-posting.md)
- [One calendar for value dates and closes](calendar-time-zone.md)
- [One form of leg for moves and trades](cash-legs.md)
- [A paying cut-off waits for the ledger's open legs](close-drains-legs.md) (known issue)
- [Close of day](close-of-day.md)
- [The close pays inside the ledger](close-payments.md)
- [A close continues without a ledger that is down](close-without-a-ledger.md) (known issue)
- [The CPU time of the columnar codecs](codec-cpu-time.md)
- [Columnar history](columnar-history.md)
- [Completion of the legs that a ledger has lost](completion-of-lost-legs.md) (known issue)
- [The planning goroutine at 1.1 million postings a second](concurrent-commits.md)
- [A confirmation stores bounds](confirmed-debts.md)
- [Serving every member at once](connected-members.md)
- [What the console says when it does not know](console-uncertain-results.md)
- [A console with no build step and no backend of its own](console-without-build-step.md)
- [Continuous backups, and the end of `reapply`](continuous-backup.md)
- [The shard's data path](coordinator-data-path.md)
- [Renewing credentials that have expired](credential-renewal.md)
- [Auditing posted traffic after the run](deferred-audit.md)
- [Debts that are not due live on disk](deferred-debts.md)
- [Defaults that did not match their sources](deployment-defaults.md)
- [The disk limits the main job on one machine](disk-bandwidth.md)
- [Exclusion must not cost a healthy majority its quorum](exclusion-liveness.md)
- [Restarting while another member is down](exclusion.md)
- [Every column of an input file is recognised, mapped or ignored](explicit-columns.md) (known issue)
- [An upgrade ends with an explicit step](explicit-upgrade.md)
- [Failed syncs, and fields that a snapshot drops](failed-syncs.md)
- [A member's share of a ledger is measured in time](fair-share-of-a-ledger.md)
- [Fair shares of reads and of stored IDs](fair-shares.md)
- [The fence without exclusions](fence-without-exclusions.md) (known issue)
- [A file is read as meant, or refused](file-meaning.md)
- [A finder with one amount for each pair, and concurrent search](finder-pairs.md)
- [Applying and linking on several goroutines](finder-stages.md)
- [What a finder loads, and how it starts](finder-start.md)
- [A finder's takeover under load](finder-takeover.md)
- [Flat events, the relay and two thin SDKs](flat-events.md)
- [A framed protocol for members' calls](framed-protocol.md)
- [Funding advice](funding-advice.md)
- [The gateway's data path](gateway-data-path.md)
- [Answering a submission when its shard is unreachable](gateway-outcomes-without-shard.md)
- [Which messages have generated encoders](generated-encoders.md)
- [The group's clock](group-clock.md) (known issue)
- [Growing a running cluster](growth.md) (known issue)
- [One table of guards](guard-table.md)
- [History by account](history-by-account.md)
- [History layout](history-layout.md)
- [Plan and bound with the hop limit](hop-limit.md)
- [One search for the distances to 64 hubs](hub-distances.md)
- [Sweeping the hubs, and emptying an account in two cycles](hub-sweep.md)
- [A busy heap gets its huge pages back](huge-page-repair.md)
- [A replica is ready only while it applies entries](hung-disk.md)
- [One function decides whether two IDs are the same](id-spellings.md) (known issue)
- [A close follows the day's work](incremental-close.md)
- [Controls on an added ledger](inherited-controls.md)
- [Every entry ends with a round of payments](intraday-payments.md)
- [Job leases beside faults](job-leases.md)
- [Why a few cycles settle minutes after their last posting](late-cycles.md)
- [Why latency grew with the length of a run](latency-of-long-runs.md) (known issue)
- [Where leaders run](leader-preference.md)
- [A ledger's journal](ledger-journal.md)
- [A ledger's debts in partitions](ledger-partitions.md)
- [A ledger's apply loop as a pipeline](ledger-pipeline.md)
- [A ledger's state in slabs, and legs that name a pair](ledger-slabs.md)
- [What a ledger keeps in memory, and how it finds the rest](ledger-state.md)
- [The ledger's tables are packages](ledger-tables.md)
- [How many workers a ledger uses](ledger-worker-count.md)
- [The load generator](load-generator.md)
- [Running and breaking 48 processes without privileges](local-cluster.md)
- [A window for the cycles that await an agent](lock-window.md)
- [The log archive](log-archive.md) (known issue)
- [Log storage](log-storage.md)
- [A majority sets a group's pace](majority-pace.md)
- [One registry of member names](member-registry.md)
- [What a member that does not lock may cost and learn](members-that-do-not-lock.md)
- [Fewer bytes in merges, and no bursts](merge-bytes.md)
- [The fixed cost of messages](message-overhead.md)
- [Sealed days move to the backup's location](moved-days.md)
- [Moving cash between ledgers](moves.md)
- [Match equal amounts at once, and hold everything else for a short window](netting-window.md)
- [Each fact of an outcome has one decider](one-decider-for-each-fact.md) (known issue)
- [An outcome is a function of ledger facts](outcome-from-ledger-facts.md)
- [Recovering from members' overload, and from a gateway's failure](overload-recovery.md) (known issue)
- [Under overload the gateway refuses first](overload.md)
- [Roles leave an overloaded or starved machine](overloaded-roles.md)
- [The number of obligations that a leg pays](pair-window.md)
- [Reveal on every ledger at once](parallel-reveal.md)
- [Peak memory against release 0.4.0](peak-memory.md)
- [Pending withdrawals and deposits in bulk](pending-withdrawals.md)
- [Permissions and a second operator](permissions-and-approvals.md)
- [The planning goroutine at 420,000 postings a second](planning-goroutine.md)
- [Hints of admitted posts](post-hints.md)
- [A posting's path outside the ledgers](posting-path.md)
- [Threads and the collector when 48 processes share a machine](process-tuning.md)
- [When a replica is ready](readiness.md)
- [Repeating the writes that a restore undoes](reapplied-writes.md)
- [Relays around a cut link](relays.md)
- [Netting the debts of a value date](released-debts.md)
- [Only the first posting of a debt ends its window](repeated-postings.md)
- [Replication: overlapping Raft with the commit delay](replication.md)
- [Reservation order](reservation-order.md)
- [Refusing growth before a resource ends](resource-shortage.md) (known issue)
- [The restart fence (S8)](restart-fence.md)
- [A restart replays a few seconds of log](restart-time.md)
- [Retiring a ledger, and removing a gateway or a finder](retirement.md)
- [How the SDK selects, watches and leaves a gateway](sdk-connections.md)
- [Voting records that outlast a move or a shutdown](sealed-records.md) (known issue)
- [A backlog of searches on `sparse`](search-backlog.md)
- [Joining, self-repair and draining](self-repair.md)
- [Gateways keep a settlement bound](settlement-bound.md)
- [A load generator and an audit on several machines](several-runners.md)
- [A shard's takeover under load](shard-takeover.md)
- [Ledgers wait for another group's sync of the log archive](shared-archive-syncs.md)
- [How soon a silent leader is replaced](silent-leader.md)
- [One simulation engine](simulation-engine.md)
- [Deterministic simulation](simulation.md)
- [Sites in the cluster file](site-placement.md)
- [One search for each debt of `sparse`](sparse-searches.md)
- [Outcomes under expiry, partitions and outages](stable-outcomes.md)
- [State-machine versions, digests and the migration from format 1](state-machine-versions.md)
- [Settings in the replicated state](stored-settings.md)
- [An audit whose memory does not grow with history](streaming-audit.md)
- [Packet loss between sites: several TCP connections for one](striped-connections.md) (known issue)
- [The model of the swap](swap-model.md)
- [Timeout staggering](timeout-staggering.md)
- [A member's tokens are revoked by epoch](token-epochs.md)
- [Trades settle payment versus payment](trades.md)
- [Used IDs, new attempts and write-offs](used-ids.md)
- [The pace of a value date](value-date-release.md)
- [A ledger backed by a vault](vault.md)
- [Who made a cycle stale, why a debt is open, and who holds the lease](who-retracted.md)
- [A ledger's workers on a full machine](workers-on-a-full-machine.md)
- [The shape of generated traffic](workload-shape.md)
