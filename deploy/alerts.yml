# Prometheus rules for Tessera. docs/troubleshooting.md says what each alert means and what to do.
# They expect one cluster to a scrape job, and job names that begin with "tessera".
groups:
  - name: tessera-clients
    rules:
      - alert: TesseraRequestsFailing
        expr: |
          sum by (job) (rate(tessera_answers_total{kind=~"aborted|unreachable|not_serving|unknown"}[5m]))
            / sum by (job) (rate(tessera_answers_total{kind!="over_quota"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of answers have no verdict"
      - alert: TesseraSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(tessera_request_duration_seconds_bucket[5m]))) > 0.025
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of requests is {{ $value | humanizeDuration }}"
      - alert: TesseraOverloaded
        expr: |
          sum without (kind) (rate(tessera_answers_total{kind="overloaded"}[5m]))
            / sum without (kind) (rate(tessera_answers_total{kind!="over_quota"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its requests"
      - alert: TesseraEvictingConnections
        expr: rate(tessera_connections_evicted_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} closes connections of {{ $labels.from }} for lack of memory"
      - alert: TesseraAttemptsStuck
        expr: max by (job) (tessera_stuck_attempt_age_seconds) > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "An attempt has been unfinished for {{ $value | humanizeDuration }}"

  - name: tessera-ranges
    rules:
      - alert: TesseraRangesStranded
        expr: max by (job) (max_over_time(tessera_ranges_stranded[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges must leave a node, and no other has been able to take them"
      - alert: TesseraReplicaCannotCatchUp
        expr: max_over_time(tessera_replicas_failing[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks the room or the speed to catch up with {{ $value }} ranges"
      - alert: TesseraRangesUnavailable
        expr: count by (job) (tessera_ranges_unavailable > 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Nodes that hear from no majority of some range: {{ $value }}"
      - alert: TesseraRangesDegraded
        expr: count by (job) (tessera_ranges_degraded > 0)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Nodes that have a range with a quiet or lost replica: {{ $value }}"
      - alert: TesseraReplicasBehind
        expr: tessera_replicas{condition="behind"} > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not catching up"
      - alert: TesseraMoveStuck
        expr: |
          max by (job) (tessera_oldest_move_epoch) > 0
            and max by (job) (tessera_oldest_move_epoch) == max by (job) (tessera_oldest_move_epoch offset 10m)
            unless sum by (job) (changes(tessera_copy_bytes[10m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The move that began in epoch {{ $value }} makes no progress"

  - name: tessera-nodes
    rules:
      - alert: TesseraNodeDown
        expr: up{job=~"tessera.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: TesseraNodesMissing
        expr: |
          min by (job) (sum without (standing) (tessera_members{standing!="lost"}))
            - count by (job) (up{job=~"tessera.*"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Members that Prometheus has no target for: {{ $value }}"
      # Targets that are found by discovery do not fail when they go. Their series end.
      - alert: TesseraClusterDown
        expr: |
          group by (job) (last_over_time(up{job=~"tessera.*"}[1d])) unless on (job) up == 1
            or absent_over_time(up{job=~"tessera.*"}[1d])
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node answers"
      - alert: TesseraNodeNotServing
        expr: tessera_serving == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs, but takes no requests"
      - alert: TesseraMapStale
        expr: tessera_epoch < on (job) group_left max by (job) (tessera_epoch offset 2m)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is still at epoch {{ $value }}"
      - alert: TesseraCoreBusy
        expr: rate(tessera_turn_seconds_total[5m]) > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The core thread of {{ $labels.instance }} is {{ $value | humanizePercentage }} busy"
      - alert: TesseraClockWrong
        expr: abs(tessera_clock_offset_seconds) > 2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the cluster's"

      - alert: TesseraExpiryLagging
        expr: min by (job) (tessera_expiry_lag_seconds) > 6 * 3600
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Outcomes are kept over six hours longer than the retention time"

      - alert: TesseraCertificateExpiring
        expr: |
          tessera_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
          unless tessera_certificate_renewal_timestamp_seconds > time()
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days"

      - alert: TesseraOpenFilesShort
        expr: process_open_fds / process_max_fds > 0.8 and on (job, instance) tessera_node_info
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is near its limit on open files"

      - alert: TesseraMemoryShort
        expr: tessera_table_index_bytes / tessera_table_index_limit_bytes > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The indexes of {{ $labels.instance }} are outgrowing its memory"

      - alert: TesseraLogLosingLines
        expr: increase(tessera_log_lines_lost_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The log of {{ $labels.instance }} is losing lines"

  - name: tessera-disks
    rules:
      - alert: TesseraDiskFilling
        expr: |
          tessera_disk_free_bytes / tessera_disk_size_bytes < 0.2
            or (tessera_disk_free_bytes / tessera_disk_size_bytes < 0.5
              and predict_linear(tessera_disk_free_bytes[6h], 24 * 3600) < 0)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
      - alert: TesseraDiskAlmostFull
        expr: tessera_disk_free_bytes / tessera_disk_size_bytes < 0.05
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
      - alert: TesseraDiskFull
        expr: sum without (level) (max_over_time(tessera_disk_headroom{level!="ample"}[2m])) > 0
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has no room for new rows"
      - alert: TesseraDiskSlow
        expr: rate(tessera_journal_sync_seconds_total[5m]) / rate(tessera_journal_syncs_total[5m]) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A sync takes {{ $value | humanizeDuration }} on {{ $labels.instance }}"
      - alert: TesseraStoreRepaired
        expr: tessera_store_repairs_total > 0 unless tessera_store_repairs_total == tessera_store_repairs_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damage in its store, and has repaired it"
      - alert: TesseraProofFailed
        expr: tessera_proofs_failed_total > 0 unless tessera_proofs_failed_total == tessera_proofs_failed_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found rows that do not match their seals"
      - alert: TesseraSealsBroken
        expr: tessera_stretches{state="broken"} > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} still has rows that do not match their seals"
      - alert: TesseraRowsUnsealed
        expr: tessera_stretches{state="unsealed"} > 0
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has had rows without a seal for six hours"
      - alert: TesseraReplicasDamaged
        expr: tessera_replicas{condition="damaged"} > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have lost rows, and still have no copy"
      - alert: TesseraDiskSetAside
        expr: tessera_disks_set_aside_total > 0 unless tessera_disks_set_aside_total == tessera_disks_set_aside_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} could not trust its disk, and has started afresh"
      - alert: TesseraRangeHalted
        expr: count by (job) (tessera_replicas{condition="halted"} > 0)
        labels: {severity: page}
        annotations:
          summary: "Ranges on {{ $value }} nodes may have lost writes to an old disk, and have stopped"
      - alert: TesseraReplicasDiffered
        expr: count by (job) (tessera_events_total{event=~"checks_differ|outvoted"} > 0 unless tessera_events_total == tessera_events_total offset 1h)
        labels: {severity: ticket}
        annotations:
          summary: "Replicas have differed on a request, which `tessera status` names"
      - alert: TesseraRangeDisputed
        expr: count by (job) (tessera_replicas{condition="disputed"} > 0)
        labels: {severity: page}
        annotations:
          summary: "Ranges on {{ $value }} nodes have stopped, since their replicas differ and no majority agrees"
      - alert: TesseraTallyMisfit
        expr: tessera_events_total{event="tally_misfit"} > 0 unless tessera_events_total == tessera_events_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "A row on {{ $labels.instance }} could not take a quiet add that another replica had applied"
      - alert: TesseraNodeAwaitsOperator
        expr: tessera_replicas_awaiting_witnesses + tessera_candidate > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not vote until its disk is confirmed or given up"
      - alert: TesseraOrphans
        expr: count by (job) (tessera_replicas_with_orphans > 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Keys on {{ $value }} nodes are held by transactions that another range has lost"
      - alert: TesseraMapForked
        expr: count by (job) (tessera_forked_peers > 0)
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes have stopped, since they have different maps for one epoch"
      - alert: TesseraComparisonOverdue
        expr: tessera_comparison_overdue > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has rows that were not compared with their other replicas in time"
      - alert: TesseraNoAnchor
        expr: rate(tessera_anchors_missed_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot keep its anchor, so its next restart counts as a reboot"

  - name: tessera-archive
    rules:
      - alert: TesseraArchiveLagging
        expr: max by (job) (tessera_archive_lag_seconds) > 120
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind"
      - alert: TesseraArchiveFailing
        expr: avg_over_time(tessera_archive_failing[5m]) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write to the archive"
      - alert: TesseraUnshippedWritesDropped
        expr: tessera_archive_log_losses_total > 0 unless tessera_archive_log_losses_total == tessera_archive_log_losses_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has dropped writes that it had not shipped, so the archive may have a gap"
      - alert: TesseraArchiveHasDoubtedWrites
        expr: max by (job) (tessera_archive_doubted_gap) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The archive has a gap, with writes that an operator must accept or discard"
      - alert: TesseraArchiveLacksBase
        expr: sum by (job) (tessera_archive_ranges_without_base) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The archive has no base of {{ $value }} ranges, and so can restore no recent time"
