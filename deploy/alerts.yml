# Prometheus alert rules. They need job="cervane" and the labels node, role and group,
# which each machine's /targets supplies, as does the operator's prometheus-targets.json.
groups:
  - name: cervane-promises
    rules:
      - alert: FundsNotConserved
        expr: cervane_ledger_conservation_error != 0
        labels: {severity: critical}
        annotations:
          summary: "Balances plus escrows on {{ $labels.node }} differ from the supply by {{ $value }}."
          runbook: runbook.md#fundsnotconserved
      - alert: CyclePartial
        # The series appears with its first outcome, which increase() alone would miss.
        expr: >-
          max by (group) (cervane_coordinator_finished_cycles_total{outcome="partial"})
          unless max by (group) (cervane_coordinator_finished_cycles_total{outcome="partial"})
          == max by (group) (cervane_coordinator_finished_cycles_total{outcome="partial"} offset 1h)
        labels: {severity: critical}
        annotations:
          summary: "A cycle of {{ $labels.group }} was claimed on some legs and refunded on others."
          runbook: runbook.md#cyclepartial
      - alert: EscrowOverdue
        expr: max by (group) (cervane_ledger_overdue_legs) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} escrows on {{ $labels.group }} are held past their release bound."
          runbook: runbook.md#escrowoverdue
      - alert: CyclesInDoubt
        expr: max by (group) (cervane_coordinator_open_cycles{state="in_doubt"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} cycles of {{ $labels.group }} wait for an unreachable ledger."
          runbook: runbook.md#cyclesindoubt
      - alert: WatcherLagHigh
        expr: min by (group, source) (cervane_ledger_watcher_lag_seconds) > 10
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} hears ledger {{ $labels.source }} {{ $value | humanizeDuration }} late."
          runbook: runbook.md#watcherlaghigh

  - name: cervane-availability
    rules:
      - alert: GroupWithoutLeader
        expr: >-
          count by (group) (up{job="cervane", role=~"ledger|coordinator"})
          unless on (group) cervane_replica_is_leader == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no leader."
          runbook: runbook.md#groupwithoutleader
      - alert: NodeDown
        expr: up{job="cervane"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer."
          runbook: runbook.md#nodedown
      - alert: MachineBlocked
        expr: max by (machine) (cervane_machine_blocked) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Machine {{ $labels.machine }} cannot be repaired, drained or updated."
          runbook: runbook.md#machineblocked
      - alert: MachineRepaired
        expr: time() - max(cervane_machine_last_repair_timestamp_seconds > 0) < 3600
        labels: {severity: warning}
        annotations:
          summary: "A spare has replaced a dead machine."
          runbook: runbook.md#machinerepaired
      - alert: MachineUncontrolled
        expr: cervane_machine_controlled == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No controller reaches machine {{ $labels.node }}."
          runbook: runbook.md#machineuncontrolled
      - alert: NodeNotReady
        expr: cervane_node_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} runs but is not ready."
          runbook: runbook.md#nodenotready
      - alert: ReplicasDiverged
        # The window outlasts the restart of a replica that a majority has contradicted.
        expr: max_over_time(cervane_replica_digest_mismatches[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The state of {{ $labels.node }} has differed from a peer's."
          runbook: runbook.md#replicasdiverged
      - alert: UpgradeNotFinished
        expr: max by (group) (cervane_replica_supported_version - cervane_replica_version) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} still follows the rules of an earlier release."
          runbook: runbook.md#upgradenotfinished
      - alert: ReplicaQuarantined
        expr: cervane_replica_has_quarantine == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has set aside files that were damaged or differed from its peers'."
          runbook: runbook.md#replicaquarantined
      - alert: ReplicaStalled
        # A write that never returns adds no sample to the histogram of DiskSlow.
        expr: >-
          changes(cervane_replica_applied_index[1m]) == 0 and cervane_replica_applied_index offset 1m
          and on (node) cervane_replica_has_leader == 1 and on (node) cervane_replica_is_fenced == 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} knows a leader but has applied no entry for a minute."
          runbook: runbook.md#replicastalled
      - alert: GroupDetached
        # Only the leader reports it, and the leader may change.
        expr: max by (group) (cervane_replica_archive_detached) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} confirms writes that its log archive lacks."
          runbook: runbook.md#groupdetached
      - alert: GroupDetachingOften
        expr: sum by (group) (increase(cervane_replica_archive_detachments_total[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} keeps detaching from its log archive."
          runbook: runbook.md#groupdetachingoften
      - alert: ArchiveLagHigh
        expr: max by (group) (cervane_replica_archive_lag_seconds) > 300
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The log archive is {{ $value | humanizeDuration }} behind {{ $labels.group }}.
          runbook: runbook.md#archivelaghigh
      - alert: BackupOld
        expr: >-
          time() - cervane_backup_cut_timestamp_seconds > 300 + cervane_backup_interval_seconds
          and cervane_backup_enabled == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The continuous backup has had no consistent cut for ten minutes beyond its interval.
          runbook: runbook.md#backupold
      - alert: BackupDisabled
        expr: cervane_backup_enabled == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The cluster has no continuous backup.
          runbook: runbook.md#backupdisabled
      - alert: DiskSpaceLow
        expr: >-
          cervane_disk_free_bytes / cervane_disk_size_bytes < 0.15
          or predict_linear(cervane_disk_free_bytes[1h], 4 * 3600) < 0 and cervane_disk_free_bytes / cervane_disk_size_bytes < 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.node }} is 85% full, or will be full within four hours.
          runbook: runbook.md#diskspacelow
      - alert: ResourceShortage
        expr: max by (resource) (cervane_gateway_short_nodes) > 0
        labels: {severity: critical}
        annotations:
          summary: New debts are refused, because a node is short of {{ $labels.resource }}.
          runbook: runbook.md#resourceshortage
      - alert: NodeRestarting
        expr: changes(process_start_time_seconds{job="cervane"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has restarted {{ $value }} times in 15 minutes."
          runbook: runbook.md#noderestarting
      - alert: NoActiveFinder
        expr: count(up{job="cervane", role="finder"}) unless on () cervane_finder_active == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No finder is netting."
          runbook: runbook.md#noactivefinder
      - alert: LedgerPaused
        expr: max by (group) (cervane_ledger_paused) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} refuses new cycles."
          runbook: runbook.md#ledgerpaused

  - name: cervane-capacity
    rules:
      - alert: RefusalsHigh
        expr: >-
          sum by (node) (rate(cervane_coordinator_finished_cycles_total{outcome="refused"}[5m]))
          / sum by (node) (rate(cervane_coordinator_finished_cycles_total[5m])) > 0.05
          and on (node) cervane_replica_is_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} refuses {{ $value | humanizePercentage }} of its cycles."
          runbook: runbook.md#refusalshigh
      - alert: GroupSaturated
        expr: max by (group) (rate(cervane_replica_apply_seconds_total[5m])) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} spends {{ $value | humanizePercentage }} of its time applying entries."
          runbook: runbook.md#groupsaturated
      - alert: LedgerNearlyFull
        expr: >-
          max by (group) (cervane_ledger_accounts) > 4e6 or max by (group) (cervane_ledger_open_obligations) > 120e6
          or max by (group) (cervane_ledger_open_obligations - cervane_ledger_deferred_obligations) > 20e6
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} holds {{ $value }} accounts of 5 million, open obligations of 150 million, or due ones of 25 million."
          runbook: runbook.md#ledgernearlyfull
      - alert: DiskSlow
        expr: histogram_quantile(0.99, rate(cervane_replica_log_write_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Log writes on {{ $labels.node }} take {{ $value | humanizeDuration }} at p99."
          runbook: runbook.md#diskslow
      - alert: PlacementAtRisk
        expr: max(cervane_critical_sites) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster would not survive the loss of one of its sites.
          runbook: runbook.md#placementatrisk
      - alert: LeadersOutsidePreferredSite
        # A site that keeps failing gets no leader for up to ten minutes.
        expr: count(cervane_replica_is_leader == 1 and on (node) cervane_node_site_rank > 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} leaders are outside the first preferred site."
          runbook: runbook.md#leadersoutsidepreferredsite
      - alert: ClockWrong
        expr: abs(cervane_replica_clock_error_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.node }} is {{ $value }} s from its group's."
          runbook: runbook.md#clockwrong
      - alert: DayNotClosed
        # A weekly close repeats after 168 h, and the cluster closes a date by itself after 192 h.
        # The second term needs no history: a weekly close never lets the date reach that age.
        expr: >-
          time() - ((max(cervane_gateway_closed_date_seconds) > 0)
            == max(cervane_gateway_closed_date_seconds offset 174h))
          or time() - (max(cervane_gateway_closed_date_seconds) > 0) > 10 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The latest closed business date began {{ $value | humanizeDuration }} ago."
          runbook: runbook.md#daynotclosed
      - alert: GatewayOverloaded
        expr: rate(cervane_gateway_overload_refusals_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has no capacity for another {{ $labels.kind }}."
          runbook: runbook.md#gatewayoverloaded
      - alert: CloseFailed
        expr: cervane_gateway_close_failures_total > 0
        labels: {severity: critical}
        annotations:
          summary: "A close of day has failed on {{ $labels.node }}."
          runbook: runbook.md#closefailed
      - alert: DayMoveFailing
        expr: max(cervane_gateway_day_move_failing) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Closed days cannot move to the backup's location, or be read there.
          runbook: runbook.md#daymovefailing
      - alert: CloseAwaitsConfirmation
        expr: max(cervane_gateway_close_awaits_confirmation) > 0
        labels: {severity: critical}
        annotations:
          summary: No date closes by itself until an operator confirms the ledgers' time.
          runbook: runbook.md#closeawaitsconfirmation
      - alert: CertificateExpiring
        expr: cervane_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}."
          runbook: runbook.md#certificateexpiring
      - alert: AuthorityExpiring
        expr: min(cervane_authority_expiry_timestamp_seconds) - time() < 180 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate authority expires in {{ $value | humanizeDuration }}."
          runbook: runbook.md#authorityexpiring
