# Prometheus alert rules. `porthold top` names the causes of slowness with the same thresholds.
# The rules assume the scrape job `porthold`, for one database.
groups:
  - name: porthold-availability
    rules:
      - alert: PortholdNodeDown
        expr: up{job="porthold"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: PortholdNodeFailed
        expr: porthold_is_failed == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has failed, usually for a full or failing disk. Read its log."
      - alert: PortholdNodeIsolated
        expr: porthold_is_isolated == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not reach the log or a page shard, or its replay is behind."
      - alert: PortholdNoPrimary
        expr: sum(porthold_is_primary) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node commits. If the log is up and no program embeds the primary, promote a replica.
      - alert: PortholdNoLogLeader
        expr: sum(porthold_log_is_leader) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The log has no leader, so nothing commits.
      - alert: PortholdShardUnreachable
        expr: porthold_unreachable_shards > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no copy of {{ $value }} shards, so their misses fail."
      - alert: PortholdRequestsFailing
        expr: >
          (rate(porthold_port_overloaded_errors_total[1m]) + rate(porthold_port_timeout_errors_total[1m]))
          / rate(porthold_port_commands_total[1m]) > 0.01
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses or times out {{ $value | humanizePercentage }} of its commands."

  - name: porthold-slowness
    rules:
      - alert: PortholdStarvedOfCpu
        expr: rate(porthold_worker_delay_seconds_sum[1m]) / rate(porthold_worker_delay_seconds_count[1m]) > 0.01
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The threads of {{ $labels.instance }} run {{ $value | humanizeDuration }} late."
      - alert: PortholdSlowFetches
        # A starved node is late to take every reply.
        expr: >
          rate(porthold_wait_seconds_sum{source="page_service"}[1m])
          / rate(porthold_wait_seconds_count{source="page_service"}[1m]) > 0.01
          unless ignoring (source)
          rate(porthold_worker_delay_seconds_sum[1m]) / rate(porthold_worker_delay_seconds_count[1m]) > 0.01
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} waits {{ $value | humanizeDuration }} for each fetch from the page service."
      - alert: PortholdSlowLogDisk
        expr: >
          rate(porthold_log_sync_seconds_sum[1m]) / rate(porthold_log_sync_seconds_count[1m]) > 0.01
          or porthold_log_pending_sync_seconds > 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A sync of the log's disk takes {{ $value | humanizeDuration }} on {{ $labels.instance }}."
      - alert: PortholdSlowAppends
        expr: rate(porthold_append_seconds_sum[1m]) / rate(porthold_append_seconds_count[1m]) > 0.02
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "An append takes {{ $value | humanizeDuration }}. Check the log's disks and network."
      - alert: PortholdLagging
        expr: (porthold_lag_seconds > 1) * on (instance) group_left (role) porthold_node_info
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.role }} node {{ $labels.instance }} is {{ $value | humanizeDuration }} behind the log."
      - alert: PortholdCacheTooSmall
        expr: >
          (
            rate(porthold_cache_misses_total[5m]) / rate(porthold_cache_reads_total[5m]) > 0.75
            or rate(porthold_cache_misses_total[5m]) / rate(porthold_cache_reads_total[5m])
            > ignoring (size_factor) 0.05 + rate(porthold_cache_estimated_misses_total{size_factor="4"}[5m])
            / ignoring (size_factor) rate(porthold_cache_reads_total[5m])
          ) and rate(porthold_cache_evictions_total[5m]) > 0
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "The cache of {{ $labels.instance }} is full and misses {{ $value | humanizePercentage }}. See `porthold top --sizes`."
      - alert: PortholdRelayOnFallback
        expr: porthold_relay_is_on_fallback == 1
        for: 5m
        labels: { severity: info }
        annotations:
          summary: "The relay parent of {{ $labels.instance }} is down, slow or unreachable."
      - alert: PortholdLogThrottled
        expr: porthold_log_max_bytes_per_second > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A log node's link cannot feed its subscribers, so commits are slowed to {{ $value | humanize }}B/s."

  - name: porthold-capacity
    rules:
      - alert: PortholdLogDiskLow
        expr: porthold_log_is_disk_low == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lacks disk space or descriptors. Usually a page copy is down, so the log cannot be truncated."
      - alert: PortholdCertificateExpires
        expr: porthold_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A certificate in {{ $labels.file }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: PortholdCredentialsInvalid
        expr: porthold_credentials_are_invalid == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use its credential files, and would not start again. Read its log."
      - alert: PortholdCommitIdBudget
        expr: porthold_log_id_budget_remaining_seconds < 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Undated commit ids fill commit_id_budget in {{ $value | humanizeDuration }}. Use dated ids, or raise the budget."
      - alert: PortholdConnectionsNearLimit
        expr: porthold_port_client_connections / porthold_port_max_client_connections > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Clients of {{ $labels.instance }} leak connections, or its open-file limit is too low."
      - alert: PortholdHorizonPinned
        expr: porthold_pins > 0 and changes(porthold_retention_horizon_lsn[1h]) == 0 and rate(porthold_applied_commits_total[1h]) > 0 and porthold_is_primary == 1
        for: 1h
        labels: { severity: info }
        annotations:
          summary: A pin keeps old versions, so the page nodes' disks grow. SNAPSHOT.LIST shows it.
