# Run by `promtool test rules`: each cause of slowness raises its alert, and no other.
rule_files: [alerts.yml]
tests:
  - interval: 15s
    input_series:
      - { series: 'porthold_worker_delay_seconds_count{instance="healthy"}', values: 0+100x90 }
      - { series: 'porthold_worker_delay_seconds_sum{instance="healthy"}', values: 0+0.1x90 }
      - { series: 'porthold_wait_seconds_count{instance="healthy",source="page_service"}', values: 0+100x90 }
      - { series: 'porthold_wait_seconds_sum{instance="healthy",source="page_service"}', values: 0+0.3x90 }
      - { series: 'porthold_cache_reads_total{instance="healthy"}', values: 0+100x90 }
      - { series: 'porthold_cache_misses_total{instance="healthy"}', values: 0+10x90 }
      - { series: 'porthold_cache_evictions_total{instance="healthy"}', values: 0+10x90 }
      - { series: 'porthold_cache_estimated_misses_total{instance="healthy",size_factor="4"}', values: 0+9x90 }

      - { series: 'porthold_wait_seconds_count{instance="fetches",source="page_service"}', values: 0+100x90 }
      - { series: 'porthold_wait_seconds_sum{instance="fetches",source="page_service"}', values: 0+2x90 }

      - { series: 'porthold_worker_delay_seconds_count{instance="starved"}', values: 0+100x90 }
      - { series: 'porthold_worker_delay_seconds_sum{instance="starved"}', values: 0+3x90 }
      - { series: 'porthold_wait_seconds_count{instance="starved",source="page_service"}', values: 0+100x90 }
      - { series: 'porthold_wait_seconds_sum{instance="starved",source="page_service"}', values: 0+2x90 }

      - { series: 'porthold_log_sync_seconds_count{instance="disk"}', values: 0+100x90 }
      - { series: 'porthold_log_sync_seconds_sum{instance="disk"}', values: 0+4x90 }

      - { series: 'porthold_lag_seconds{instance="lag"}', values: 0+15x90 }
      - { series: 'porthold_node_info{instance="lag",role="page"}', values: 1x90 }

      - { series: 'porthold_cache_reads_total{instance="cache"}', values: 0+100x90 }
      - { series: 'porthold_cache_misses_total{instance="cache"}', values: 0+10x90 }
      - { series: 'porthold_cache_evictions_total{instance="cache"}', values: 0+10x90 }
      - { series: 'porthold_cache_estimated_misses_total{instance="cache",size_factor="4"}', values: 0+2x90 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="PortholdSlowFetches",instance="fetches"}', value: 1 }
          - { labels: '{alertname="PortholdStarvedOfCpu",instance="starved"}', value: 1 }
          - { labels: '{alertname="PortholdSlowLogDisk",instance="disk"}', value: 1 }
          - { labels: '{alertname="PortholdLagging",instance="lag"}', value: 1 }
          - { labels: '{alertname="PortholdCacheTooSmall",instance="cache"}', value: 1 }
