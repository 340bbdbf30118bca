# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a group whose members are all down has no leader
    interval: 1m
    input_series:
      - {series: 'up{job="cervane", role="ledger", group="ledger-1", node="ledger-1-1"}', values: 0x5}
      - {series: 'up{job="cervane", role="ledger", group="ledger-2", node="ledger-2-1"}', values: 1x5}
      - {series: 'cervane_replica_is_leader{group="ledger-2", node="ledger-2-1"}', values: 1x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: GroupWithoutLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: ledger-1}
            exp_annotations: {summary: ledger-1 has no leader., runbook: runbook.md#groupwithoutleader}

  - name: the first partial cycle fires for an hour
    interval: 1m
    input_series:
      - {series: 'cervane_coordinator_finished_cycles_total{group="coordinator-1", outcome="partial"}', values: _x10 1x120}
    alert_rule_test:
      - eval_time: 12m
        alertname: CyclePartial
        exp_alerts:
          - exp_labels: {severity: critical, group: coordinator-1}
            exp_annotations:
              summary: A cycle of coordinator-1 was claimed on some legs and refunded on others.
              runbook: runbook.md#cyclepartial
      - eval_time: 80m
        alertname: CyclePartial

  - name: a follower whose disk hangs is stalled
    interval: 15s
    input_series:
      - {series: 'cervane_replica_applied_index{node="ledger-1-1"}', values: 0+75x20}
      - {series: 'cervane_replica_applied_index{node="ledger-1-2"}', values: 0+75x8 600x12}
      - {series: 'cervane_replica_has_leader{node="ledger-1-1"}', values: 1x20}
      - {series: 'cervane_replica_has_leader{node="ledger-1-2"}', values: 1x20}
      - {series: 'cervane_replica_is_fenced{node="ledger-1-1"}', values: 0x20}
      - {series: 'cervane_replica_is_fenced{node="ledger-1-2"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 0m, alertname: ReplicaStalled}
      - {eval_time: 2m, alertname: ReplicaStalled}
      - eval_time: 3m
        alertname: ReplicaStalled
        exp_alerts:
          - exp_labels: {severity: critical, node: ledger-1-2}
            exp_annotations:
              summary: ledger-1-2 knows a leader but has applied no entry for a minute.
              runbook: runbook.md#replicastalled

  - name: an authority that expires before the certificates is reported
    interval: 1m
    input_series:
      - {series: 'cervane_authority_expiry_timestamp_seconds{node="ledger-1-1"}', values: 315360000 8640060}
    alert_rule_test:
      - {eval_time: 0m, alertname: AuthorityExpiring}
      - eval_time: 1m
        alertname: AuthorityExpiring
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The certificate authority expires in 100d 0h 0m 0s.
              runbook: runbook.md#authorityexpiring

  - name: a divergence is reported after the replica has restarted
    interval: 1m
    input_series:
      - {series: 'cervane_replica_digest_mismatches{node="ledger-1-1"}', values: 0 2 0 0}
    alert_rule_test:
      - {eval_time: 0m, alertname: ReplicasDiverged}
      - eval_time: 3m
        alertname: ReplicasDiverged
        exp_alerts:
          - exp_labels: {severity: critical, node: ledger-1-1}
            exp_annotations:
              summary: The state of ledger-1-1 has differed from a peer's.
              runbook: runbook.md#replicasdiverged

  - name: an unfinished upgrade is reported after a day
    interval: 1m
    input_series:
      - {series: 'cervane_replica_supported_version{node="ledger-1-1", group="ledger-1"}', values: 7x1600}
      - {series: 'cervane_replica_version{node="ledger-1-1", group="ledger-1"}', values: 6x1500 7x100}
    alert_rule_test:
      - {eval_time: 23h, alertname: UpgradeNotFinished}
      - eval_time: 24h30m
        alertname: UpgradeNotFinished
        exp_alerts:
          - exp_labels: {severity: warning, group: ledger-1}
            exp_annotations:
              summary: ledger-1 still follows the rules of an earlier release.
              runbook: runbook.md#upgradenotfinished
      - {eval_time: 26h, alertname: UpgradeNotFinished}

  - name: a failed first close is reported
    interval: 1m
    input_series:
      - {series: 'cervane_gateway_close_failures_total{node="gateway-1"}', values: 0 1x600}
    alert_rule_test:
      - {eval_time: 0m, alertname: CloseFailed}
      - eval_time: 10h
        alertname: CloseFailed
        exp_alerts:
          - exp_labels: {severity: critical, node: gateway-1}
            exp_annotations:
              summary: A close of day has failed on gateway-1.
              runbook: runbook.md#closefailed

  - name: a gap in time is reported until it is confirmed
    interval: 1m
    input_series:
      - {series: 'cervane_gateway_close_awaits_confirmation{node="gateway-1"}', values: 1x5 0x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: CloseAwaitsConfirmation
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No date closes by itself until an operator confirms the ledgers' time.
              runbook: runbook.md#closeawaitsconfirmation
      - {eval_time: 8m, alertname: CloseAwaitsConfirmation}

  - name: a weekly close at 41h and 209h is healthy, and the missing one at 377h is reported before 401h
    interval: 1h
    input_series:
      - {series: 'cervane_gateway_closed_date_seconds{node="gateway-1"}', values: 0x40 86400x167 691200x200}
    alert_rule_test:
      - {eval_time: 169h, alertname: DayNotClosed}
      - {eval_time: 208h, alertname: DayNotClosed}
      - {eval_time: 377h, alertname: DayNotClosed}
      - eval_time: 384h
        alertname: DayNotClosed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The latest closed business date began 8d 0h 0m 0s ago.
              runbook: runbook.md#daynotclosed

  - name: a detachment lasts across a change of the leader, and its lag grows
    interval: 1m
    input_series:
      - {series: 'cervane_replica_archive_detached{group="ledger-1", node="ledger-1-1"}', values: 0 0 1 0x10}
      - {series: 'cervane_replica_archive_detached{group="ledger-1", node="ledger-1-2"}', values: 0 0 0 1x10}
      - {series: 'cervane_replica_archive_lag_seconds{group="ledger-1", node="ledger-1-2"}', values: 0 0 0+60x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: GroupDetached}
      - eval_time: 3m
        alertname: GroupDetached
        exp_alerts:
          - exp_labels: {severity: critical, group: ledger-1}
            exp_annotations:
              summary: ledger-1 confirms writes that its log archive lacks.
              runbook: runbook.md#groupdetached
      - {eval_time: 7m, alertname: ArchiveLagHigh}
      - eval_time: 9m
        alertname: ArchiveLagHigh
        exp_alerts:
          - exp_labels: {severity: critical, group: ledger-1}
            exp_annotations:
              summary: The log archive is 7m 0s behind ledger-1.
              runbook: runbook.md#archivelaghigh

  - name: one restart of the archive is no reason for an alert, but repeated detachments are
    interval: 1m
    input_series:
      - {series: 'cervane_replica_archive_detachments_total{group="ledger-1", node="ledger-1-1"}', values: 0x10 1x20 2+1x10}
    alert_rule_test:
      - {eval_time: 20m, alertname: GroupDetachingOften}
      - eval_time: 38m
        alertname: GroupDetachingOften
        exp_alerts:
          - exp_labels: {severity: warning, group: ledger-1}
            exp_annotations:
              summary: ledger-1 keeps detaching from its log archive.
              runbook: runbook.md#groupdetachingoften

  - name: a backup is old only while it is enabled
    interval: 1m
    input_series:
      - {series: 'cervane_backup_enabled', values: 0x69 1x60}
      - {series: 'cervane_backup_interval_seconds', values: 0x69 10x60}
      - {series: 'cervane_backup_cut_timestamp_seconds', values: 0x69 4200+60x20 5400x40}
    alert_rule_test:
      - {eval_time: 65m, alertname: BackupOld}
      - eval_time: 65m
        alertname: BackupDisabled
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The cluster has no continuous backup.
              runbook: runbook.md#backupdisabled
      - {eval_time: 99m, alertname: BackupOld}
      - {eval_time: 99m, alertname: BackupDisabled}
      - eval_time: 101m
        alertname: BackupOld
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The continuous backup has had no consistent cut for ten minutes beyond its interval.
              runbook: runbook.md#backupold

  - name: a disk is reported when it is nearly full or fills quickly
    interval: 1m
    input_series:
      - {series: 'cervane_disk_free_bytes{node="ledger-1-1"}', values: 300x60}
      - {series: 'cervane_disk_size_bytes{node="ledger-1-1"}', values: 1000x60}
      - {series: 'cervane_disk_free_bytes{node="ledger-2-1"}', values: 100x60}
      - {series: 'cervane_disk_size_bytes{node="ledger-2-1"}', values: 1000x60}
      - {series: 'cervane_disk_free_bytes{node="archive-1"}', values: 490-3x60}
      - {series: 'cervane_disk_size_bytes{node="archive-1"}', values: 1000x60}
    alert_rule_test:
      - eval_time: 30m
        alertname: DiskSpaceLow
        exp_alerts:
          - exp_labels: {severity: warning, node: archive-1}
            exp_annotations:
              summary: The disk of archive-1 is 85% full, or will be full within four hours.
              runbook: runbook.md#diskspacelow
          - exp_labels: {severity: warning, node: ledger-2-1}
            exp_annotations:
              summary: The disk of ledger-2-1 is 85% full, or will be full within four hours.
              runbook: runbook.md#diskspacelow

  - name: a placement at risk and a leader in another site are reported after 15 minutes
    interval: 1m
    input_series:
      - {series: 'cervane_critical_sites{node="ledger-1-1"}', values: 1x20}
      - {series: 'cervane_replica_is_leader{node="ledger-1-2"}', values: 1x20}
      - {series: 'cervane_node_site_rank{node="ledger-1-2"}', values: 1x20}
      - {series: 'cervane_replica_is_leader{node="ledger-2-1"}', values: 1x20}
      - {series: 'cervane_node_site_rank{node="ledger-2-1"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: LeadersOutsidePreferredSite}
      - eval_time: 16m
        alertname: LeadersOutsidePreferredSite
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 1 leaders are outside the first preferred site.
              runbook: runbook.md#leadersoutsidepreferredsite
      - eval_time: 16m
        alertname: PlacementAtRisk
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The cluster would not survive the loss of one of its sites.
              runbook: runbook.md#placementatrisk

  - name: a repair fires for an hour, and a blocked one until it proceeds
    interval: 1m
    input_series:
      - {series: 'cervane_machine_last_repair_timestamp_seconds{node="a"}', values: 0x9 600x90}
      - {series: 'cervane_machine_blocked{node="a", machine="c"}', values: 1x9 0x90}
      - {series: 'cervane_machine_blocked{node="b", machine="c"}', values: 1x9 0x90}
    alert_rule_test:
      - {eval_time: 5m, alertname: MachineRepaired, exp_alerts: []}
      - eval_time: 5m
        alertname: MachineBlocked
        exp_alerts:
          - exp_labels: {severity: critical, machine: c}
            exp_annotations: {summary: "Machine c cannot be repaired, drained or updated.", runbook: runbook.md#machineblocked}
      - {eval_time: 20m, alertname: MachineBlocked, exp_alerts: []}
      - eval_time: 20m
        alertname: MachineRepaired
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: A spare has replaced a dead machine., runbook: runbook.md#machinerepaired}
      - {eval_time: 80m, alertname: MachineRepaired, exp_alerts: []}
