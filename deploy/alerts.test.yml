# Run with `promtool test rules deploy/alerts.test.yml`.
rule_files: [alerts.yml]

tests:
  - name: declines are answers, and failures are not
    interval: 1m
    input_series:
      - {series: 'tessera_answers_total{job="tessera", instance="n1", kind="guard_failed"}', values: 0+900x40}
      - {series: 'tessera_answers_total{job="tessera", instance="n1", kind="unknown"}', values: 0x20 100+100x20}
    alert_rule_test:
      - {alertname: TesseraRequestsFailing, eval_time: 20m}
      - alertname: TesseraRequestsFailing
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "10% of answers have no verdict"}

  - name: overload names the node
    interval: 1m
    input_series:
      - {series: 'tessera_answers_total{job="tessera", instance="n1", kind="committed"}', values: 0+750x20}
      - {series: 'tessera_answers_total{job="tessera", instance="n1", kind="overloaded"}', values: 0+250x20}
      - {series: 'tessera_answers_total{job="tessera", instance="n2", kind="committed"}', values: 0+750x20}
      - {series: 'tessera_answers_total{job="tessera", instance="n2", kind="overloaded"}', values: 0x20}
    alert_rule_test:
      - alertname: TesseraOverloaded
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: page}
            exp_annotations: {summary: "n1 refuses 25% of its requests"}

  - name: evictions name the port
    interval: 1m
    input_series:
      - {series: 'tessera_connections_evicted_total{job="tessera", instance="n1", from="clients"}', values: 0x10 40x10}
      - {series: 'tessera_connections_evicted_total{job="tessera", instance="n1", from="peers"}', values: 0x21}
    alert_rule_test:
      - {alertname: TesseraEvictingConnections, eval_time: 9m}
      - alertname: TesseraEvictingConnections
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, from: clients, severity: ticket}
            exp_annotations: {summary: "n1 closes connections of clients for lack of memory"}

  - name: a slow tail
    interval: 1m
    input_series:
      - {series: 'tessera_request_duration_seconds_bucket{job="tessera", instance="n1", le="0.025"}', values: 0+1000x20 20980+980x20}
      - {series: 'tessera_request_duration_seconds_bucket{job="tessera", instance="n1", le="0.05"}', values: 0+1000x41}
      - {series: 'tessera_request_duration_seconds_bucket{job="tessera", instance="n1", le="+Inf"}', values: 0+1000x41}
    alert_rule_test:
      - {alertname: TesseraSlow, eval_time: 20m}
      - alertname: TesseraSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: tessera, severity: ticket}
            exp_annotations: {summary: "The p99 of requests is 37.5ms"}

  - name: a range loses a replica, and then its majority
    interval: 1m
    input_series:
      - {series: 'tessera_ranges_degraded{job="tessera", instance="n1"}', values: 2x30}
      - {series: 'tessera_ranges_unavailable{job="tessera", instance="n1"}', values: 0x19 1x10}
      - {series: 'tessera_stuck_attempt_age_seconds{job="tessera", instance="n1"}', values: 0x19 0+60x10}
    alert_rule_test:
      - {alertname: TesseraRangesDegraded, eval_time: 10m}
      - alertname: TesseraRangesDegraded
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: tessera, severity: ticket}
            exp_annotations: {summary: "Nodes that have a range with a quiet or lost replica: 1"}
      - {alertname: TesseraRangesUnavailable, eval_time: 19m}
      - alertname: TesseraRangesUnavailable
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "Nodes that hear from no majority of some range: 1"}
      - {alertname: TesseraAttemptsStuck, eval_time: 20m}
      - alertname: TesseraAttemptsStuck
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "An attempt has been unfinished for 2m 0s"}

  - name: a long copy is not a stuck move, until it stops
    interval: 1m
    input_series:
      - {series: 'tessera_oldest_move_epoch{job="tessera", instance="n1"}', values: 7x60}
      - {series: 'tessera_copy_bytes{job="tessera", instance="n1"}', values: 0+1000x30 30000x30}
    alert_rule_test:
      - {alertname: TesseraMoveStuck, eval_time: 30m}
      - alertname: TesseraMoveStuck
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: tessera, severity: ticket}
            exp_annotations: {summary: "The move that began in epoch 7 makes no progress"}

  - name: one move after another is not a stuck move
    interval: 1m
    input_series:
      - {series: 'tessera_oldest_move_epoch{job="tessera", instance="n1"}', values: 1+4x30}
      - {series: 'tessera_copy_bytes{job="tessera", instance="n1"}', values: 0x30}
    alert_rule_test:
      - {alertname: TesseraMoveStuck, eval_time: 30m}

  - name: a restart is quiet, one node is a ticket, and all are a page
    interval: 1m
    input_series:
      - {series: 'up{job="tessera", instance="n1"}', values: 1 0 1 1 1 0x20}
      - {series: 'up{job="tessera", instance="n2"}', values: 1x15 0x10}
    alert_rule_test:
      - {alertname: TesseraNodeDown, eval_time: 3m}
      - alertname: TesseraNodeDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 does not answer"}
      - {alertname: TesseraClusterDown, eval_time: 10m}
      - alertname: TesseraClusterDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "No node answers"}

  - name: targets that vanish are missed, beside another cluster and for good
    interval: 1m
    input_series:
      - {series: 'up{job="tessera", instance="n1"}', values: 1x4 stale}
      - {series: 'up{job="tessera", instance="n2"}', values: 1x19 stale}
      - {series: 'tessera_members{job="tessera", instance="n2", standing="active"}', values: 2x19 stale}
      - {series: 'tessera_members{job="tessera", instance="n2", standing="lost"}', values: 1x19 stale}
      - {series: 'up{job="tessera-other", instance="n1"}', values: 1x29 stale}
    alert_rule_test:
      - {alertname: TesseraNodesMissing, eval_time: 8m}
      - alertname: TesseraNodesMissing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tessera, severity: ticket}
            exp_annotations: {summary: "Members that Prometheus has no target for: 1"}
      - {alertname: TesseraClusterDown, eval_time: 15m}
      - alertname: TesseraClusterDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "No node answers"}
      - alertname: TesseraClusterDown
        eval_time: 25h
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No node answers"}

  - name: a node that is left behind, unlike one that is an epoch late
    interval: 1m
    input_series:
      - {series: 'tessera_epoch{job="tessera", instance="n1"}', values: 3x20}
      - {series: 'tessera_epoch{job="tessera", instance="n2"}', values: 3+5x20}
      - {series: 'tessera_epoch{job="tessera", instance="n3"}', values: 2+5x20}
      - {series: 'tessera_serving{job="tessera", instance="n1"}', values: 0x20}
      - {series: 'tessera_replicas{job="tessera", instance="n1", condition="behind"}', values: 4x20}
      - {series: 'tessera_turn_seconds_total{job="tessera", instance="n1"}', values: 0+54x20}
    alert_rule_test:
      - alertname: TesseraMapStale
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 is still at epoch 3"}
      - alertname: TesseraNodeNotServing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 runs, but takes no requests"}
      - alertname: TesseraReplicasBehind
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, condition: behind, severity: ticket}
            exp_annotations: {summary: "n1 is not catching up"}
      - alertname: TesseraCoreBusy
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "The core thread of n1 is 90% busy"}

  - name: one clock is wrong, in a cluster that was off for a day
    interval: 1m
    input_series:
      - {series: 'tessera_clock_offset_seconds{job="tessera", instance="n1"}', values: -30x20}
      - {series: 'tessera_clock_offset_seconds{job="tessera", instance="n2"}', values: 0x20}
      - {series: 'tessera_expiry_lag_seconds{job="tessera", instance="n2"}', values: 86400x20}
    alert_rule_test:
      - {alertname: TesseraClockWrong, eval_time: 5m}
      - alertname: TesseraClockWrong
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "The clock of n1 differs from the cluster's"}
      - alertname: TesseraExpiryLagging
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tessera, severity: ticket}
            exp_annotations: {summary: "Outcomes are kept over six hours longer than the retention time"}

  - name: a certificate runs out
    interval: 1m
    input_series:
      - {series: 'tessera_certificate_expiry_timestamp_seconds{job="tessera", instance="n1"}', values: 1210200x20}
    alert_rule_test:
      - {alertname: TesseraCertificateExpiring, eval_time: 5m}
      - alertname: TesseraCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "The certificate of n1 expires within 14 days"}

  - name: a short-lived certificate is not yet due
    interval: 1m
    input_series:
      - {series: 'tessera_certificate_expiry_timestamp_seconds{job="tessera", instance="n1"}', values: 3600x60}
      - {series: 'tessera_certificate_renewal_timestamp_seconds{job="tessera", instance="n1"}', values: 2700x60}
    alert_rule_test:
      - {alertname: TesseraCertificateExpiring, eval_time: 40m}
      - alertname: TesseraCertificateExpiring
        eval_time: 50m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "The certificate of n1 expires within 14 days"}

  - name: a node nears its limits
    interval: 1m
    input_series:
      - {series: 'tessera_node_info{job="tessera", instance="n1"}', values: 1x20}
      - {series: 'process_open_fds{job="tessera", instance="n1"}', values: 90x20}
      - {series: 'process_max_fds{job="tessera", instance="n1"}', values: 100x20}
      - {series: 'tessera_table_index_bytes{job="tessera", instance="n1"}', values: 85x20}
      - {series: 'tessera_table_index_limit_bytes{job="tessera", instance="n1"}', values: 100x20}
      - {series: 'tessera_log_lines_lost_total{job="tessera", instance="n1"}', values: 0+1x20}
    alert_rule_test:
      - alertname: TesseraOpenFilesShort
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 is near its limit on open files"}
      - alertname: TesseraMemoryShort
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "The indexes of n1 are outgrowing its memory"}
      - alertname: TesseraLogLosingLines
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "The log of n1 is losing lines"}

  - name: a disk fills
    interval: 1m
    input_series:
      - {series: 'tessera_disk_size_bytes{job="tessera", instance="n1"}', values: 1000x60}
      - {series: 'tessera_disk_free_bytes{job="tessera", instance="n1"}', values: 400x20 150x20 40x10}
    alert_rule_test:
      - {alertname: TesseraDiskFilling, eval_time: 20m}
      - alertname: TesseraDiskFilling
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 has 15% of its disk left"}
      - {alertname: TesseraDiskAlmostFull, eval_time: 40m}
      - alertname: TesseraDiskAlmostFull
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: page}
            exp_annotations: {summary: "n1 has 4% of its disk left"}

  - name: a disk has no room for new rows, and then has again
    interval: 1m
    input_series:
      - {series: 'tessera_disk_headroom{job="tessera", instance="n1", level="ample"}', values: 1x9 0x4 1x9}
      - {series: 'tessera_disk_headroom{job="tessera", instance="n1", level="low"}', values: 0x9 1x4 0x9}
    alert_rule_test:
      - {alertname: TesseraDiskFull, eval_time: 9m}
      - alertname: TesseraDiskFull
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: page}
            exp_annotations: {summary: "The disk of n1 has no room for new rows"}
      - {alertname: TesseraDiskFull, eval_time: 20m}

  - name: a slow disk
    interval: 1m
    input_series:
      - {series: 'tessera_journal_syncs_total{job="tessera", instance="n1"}', values: 0+1000x20}
      - {series: 'tessera_journal_sync_seconds_total{job="tessera", instance="n1"}', values: 0+20x20}
    alert_rule_test:
      - alertname: TesseraDiskSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "A sync takes 20ms on n1"}

  - name: a repair is told of for an hour, and replicas that stay damaged page
    interval: 1m
    input_series:
      - {series: 'tessera_store_repairs_total{job="tessera", instance="n1"}', values: 1x90}
      - {series: 'tessera_replicas{job="tessera", instance="n1", condition="damaged"}', values: 2x90}
    alert_rule_test:
      - alertname: TesseraStoreRepaired
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 found damage in its store, and has repaired it"}
      - {alertname: TesseraStoreRepaired, eval_time: 70m}
      - {alertname: TesseraReplicasDamaged, eval_time: 5m}
      - alertname: TesseraReplicasDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, condition: damaged, severity: page}
            exp_annotations: {summary: "2 replicas on n1 have lost rows, and still have no copy"}

  - name: a failed proof is told of for an hour, and seals that stay broken or missing are told of later
    interval: 1m
    input_series:
      - {series: 'tessera_proofs_failed_total{job="tessera", instance="n1"}', values: 1x400}
      - {series: 'tessera_stretches{job="tessera", instance="n1", state="broken"}', values: 1x400}
      - {series: 'tessera_stretches{job="tessera", instance="n1", state="unsealed"}', values: 1x400}
    alert_rule_test:
      - alertname: TesseraProofFailed
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 found rows that do not match their seals"}
      - {alertname: TesseraProofFailed, eval_time: 70m}
      - {alertname: TesseraSealsBroken, eval_time: 5m}
      - alertname: TesseraSealsBroken
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, state: broken, severity: page}
            exp_annotations: {summary: "n1 still has rows that do not match their seals"}
      - {alertname: TesseraRowsUnsealed, eval_time: 5h}
      - alertname: TesseraRowsUnsealed
        eval_time: 6h5m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, state: unsealed, severity: ticket}
            exp_annotations: {summary: "n1 has had rows without a seal for six hours"}

  - name: a disk that is set aside before the first scrape is told of for an hour
    interval: 1m
    input_series:
      - {series: 'tessera_disks_set_aside_total{job="tessera", instance="n1"}', values: 1x90}
    alert_rule_test:
      - alertname: TesseraDiskSetAside
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 could not trust its disk, and has started afresh"}
      - {alertname: TesseraDiskSetAside, eval_time: 70m}

  - name: a difference or a misfit is told of for an hour, and a dispute that halts a range pages
    interval: 1m
    input_series:
      - {series: 'tessera_events_total{job="tessera", instance="n1", event="outvoted"}', values: 0x2 1x90}
      - {series: 'tessera_events_total{job="tessera", instance="n1", event="tally_misfit"}', values: 1x90}
      - {series: 'tessera_replicas{job="tessera", instance="n1", condition="disputed"}', values: 1x10}
    alert_rule_test:
      - {alertname: TesseraReplicasDiffered, eval_time: 1m}
      - alertname: TesseraReplicasDiffered
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: tessera, severity: ticket}
            exp_annotations: {summary: "Replicas have differed on a request, which `tessera status` names"}
      - {alertname: TesseraReplicasDiffered, eval_time: 70m}
      - alertname: TesseraRangeDisputed
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "Ranges on 1 nodes have stopped, since their replicas differ and no majority agrees"}
      - alertname: TesseraTallyMisfit
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, event: tally_misfit, severity: ticket}
            exp_annotations: {summary: "A row on n1 could not take a quiet add that another replica had applied"}
      - {alertname: TesseraTallyMisfit, eval_time: 70m}

  - name: a halt pages at once, and a node that waits for a word after five minutes
    interval: 1m
    input_series:
      - {series: 'tessera_replicas{job="tessera", instance="n1", condition="halted"}', values: 2x10}
      - {series: 'tessera_replicas_awaiting_witnesses{job="tessera", instance="n2"}', values: 0x10}
      - {series: 'tessera_candidate{job="tessera", instance="n2"}', values: 1x10}
    alert_rule_test:
      - alertname: TesseraRangeHalted
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "Ranges on 1 nodes may have lost writes to an old disk, and have stopped"}
      - {alertname: TesseraNodeAwaitsOperator, eval_time: 2m}
      - alertname: TesseraNodeAwaitsOperator
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n2, severity: page}
            exp_annotations: {summary: "n2 does not vote until its disk is confirmed or given up"}

  - name: a fork pages at once, and orphans after a minute
    interval: 1m
    input_series:
      - {series: 'tessera_forked_peers{job="tessera", instance="n1"}', values: 2x10}
      - {series: 'tessera_replicas_with_orphans{job="tessera", instance="n2"}', values: 1x10}
    alert_rule_test:
      - alertname: TesseraMapForked
        eval_time: 0m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "1 nodes have stopped, since they have different maps for one epoch"}
      - {alertname: TesseraOrphans, eval_time: 0m}
      - alertname: TesseraOrphans
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "Keys on 1 nodes are held by transactions that another range has lost"}

  - name: a comparison that stays overdue makes a ticket, and one that is made up for does not
    interval: 1m
    input_series:
      - {series: 'tessera_comparison_overdue{job="tessera", instance="n1"}', values: 1x70}
      - {series: 'tessera_comparison_overdue{job="tessera", instance="n2"}', values: 1x30 0x40}
    alert_rule_test:
      - alertname: TesseraComparisonOverdue
        eval_time: 65m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 has rows that were not compared with their other replicas in time"}

  - name: an anchor that stays missing makes a ticket, and one that was made anew does not
    interval: 1m
    input_series:
      - {series: 'tessera_anchors_missed_total{job="tessera", instance="n1"}', values: 0+60x20}
      - {series: 'tessera_anchors_missed_total{job="tessera", instance="n2"}', values: 0 1x20}
    alert_rule_test:
      - alertname: TesseraNoAnchor
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 cannot keep its anchor, so its next restart counts as a reboot"}

  - name: a range that no node can take pages, though the gauge dips between its tries
    interval: 30s
    input_series:
      - {series: 'tessera_ranges_stranded{job="tessera", instance="n1"}', values: 2 2 0 2 2 2 0 2 2 2}
      - {series: 'tessera_replicas_failing{job="tessera", instance="n1"}', values: 3x30}
    alert_rule_test:
      - alertname: TesseraRangesStranded
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "2 ranges must leave a node, and no other has been able to take them"}
      - alertname: TesseraReplicaCannotCatchUp
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 lacks the room or the speed to catch up with 3 ranges"}

  - name: an archive that stays away pages, and one that is away for three minutes does not
    interval: 1m
    input_series:
      - {series: 'tessera_archive_lag_seconds{job="tessera", instance="n1"}', values: 0+60x70}
      - {series: 'tessera_archive_lag_seconds{job="tessera-b", instance="n2"}', values: 0+60x3 2x70}
      - {series: 'tessera_archive_failing{job="tessera", instance="n1"}', values: 1x70}
      - {series: 'tessera_archive_failing{job="tessera-b", instance="n2"}', values: 0x4 1x2 0x60}
      - {series: 'tessera_archive_ranges_without_base{job="tessera", instance="n1"}', values: 2x70}
      - {series: 'tessera_archive_ranges_without_base{job="tessera-b", instance="n2"}', values: 0x30 2x40}
      - {series: 'tessera_archive_log_losses_total{job="tessera", instance="n1"}', values: 0x4 1x70}
      - {series: 'tessera_archive_log_losses_total{job="tessera-b", instance="n2"}', values: 0x70}
      - {series: 'tessera_archive_doubted_gap{job="tessera", instance="n1"}', values: 1x70}
      - {series: 'tessera_archive_doubted_gap{job="tessera-b", instance="n2"}', values: 0x6 1x2 0x60}
    alert_rule_test:
      - alertname: TesseraArchiveHasDoubtedWrites
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "The archive has a gap, with writes that an operator must accept or discard"}
      - alertname: TesseraUnshippedWritesDropped
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 has dropped writes that it had not shipped, so the archive may have a gap"}
      - {alertname: TesseraUnshippedWritesDropped, eval_time: 70m}
      - alertname: TesseraArchiveLagging
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: tessera, severity: page}
            exp_annotations: {summary: "The archive is 10m 0s behind"}
      - alertname: TesseraArchiveFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: tessera, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 cannot write to the archive"}
      - alertname: TesseraArchiveLacksBase
        eval_time: 65m
        exp_alerts:
          - exp_labels: {job: tessera, severity: ticket}
            exp_annotations: {summary: "The archive has no base of 2 ranges, and so can restore no recent time"}
