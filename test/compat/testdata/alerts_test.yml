rule_files: [../../../deploy/alerts.yml]
tests:
  - name: a lost quorum is critical, and one lost replica is not
    interval: 1m
    input_series:
      - {series: 'up{job="quorate",instance="n1"}', values: 1x10}
      - {series: 'up{job="quorate",instance="n2"}', values: 0x10}
      - {series: 'quorate_is_available{job="quorate",instance="n1"}', values: 1x4 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="QuorateReplicaDown"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="QuorateClusterUnavailable"}', value: 1}
  - name: one refusal for a rollback is critical, and stays so
    interval: 1m
    input_series:
      - {series: 'quorate_rollback_refusals_total{job="quorate",instance="n1"}', values: 0x2 1x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="QuorateHistoryRolledBack"}', value: 1}
  - name: worker turnover is not a mass expiry
    interval: 30s
    input_series:
      - {series: 'quorate_leases{job="quorate",instance="n1"}', values: 60000x20}
      - {series: 'quorate_leases_expired_total{job="quorate",instance="n1"}', values: 0+600x10 26000+600x9}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="QuorateMassLeaseExpiry"}', value: 1}
  - name: the last tolerated failure is critical, and a lasting problem is a warning
    interval: 1m
    input_series:
      - {series: 'quorate_cluster_failure_tolerance{job="quorate",instance="n1"}', values: 1x19 0x5}
      - {series: 'quorate_peer_healthy{job="quorate",instance="n1",peer="n2"}', values: 0x25}
      - {series: 'quorate_cluster_health{job="quorate",instance="n1",state="healthy"}', values: 0x25}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname!="QuorateReplicaLagging"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="QuorateClusterDegraded"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 24m
        exp_samples:
          - {labels: '{alertname="QuorateNoFailureTolerance"}', value: 1}
  - name: proxies have alerts of their own, and are no unavailable cluster
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-proxies",instance="p1"}', values: 1x20}
      - {series: 'up{job="quorate-proxies",instance="p2"}', values: 1x5 0x15}
      - {series: 'up{job="quorate-racks",instance="r1"}', values: 1x20}
      - {series: 'quorate_proxy_is_available{job="quorate-proxies",instance="p1"}', values: 1x5 0x15}
      - {series: 'quorate_proxy_refused_calls_total{job="quorate-racks",instance="r1"}', values: 0x5 600+600x15}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="QuorateProxiesDown"}', value: 1}
          - {labels: '{alertname="QuorateProxiesWithoutUpstream"}', value: 1}
          - {labels: '{alertname="QuorateProxiesRefusingCalls"}', value: 1}
  - name: a used spare is reported until another serves, and a restarted one is not
    interval: 1m
    input_series:
      - {series: 'quorate_cluster_spares{job="quorate",instance="n1"}', values: 1x4 0x1 1x4 0x9 1x5}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 6m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorateSpareLost"}', value: 1}
      - {expr: ALERTS, eval_time: 25m, exp_samples: []}
  - name: archivers and standbys have alerts of their own, and one working archiver suffices
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-archiver",instance="a1"}', values: 0x30}
      - {series: 'up{job="quorate-archiver",instance="a2"}', values: 1x30}
      - {series: 'quorate_archive_lag_seconds{job="quorate-archiver",instance="a2"}', values: 1x10 60x19}
      - {series: 'quorate_archive_gaps_total{job="quorate-archiver",instance="a2"}', values: 0x20 1x9}
      - {series: 'up{job="quorate-standby",instance="s1"}', values: 1x30}
      - {series: 'quorate_standby_lag_seconds{job="quorate-standby",instance="s1"}', values: 1x10 60x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="QuorateArchiveBehind"}', value: 1}
          - {labels: '{alertname="QuorateArchiveGap"}', value: 1}
          - {labels: '{alertname="QuorateStandbyBehind"}', value: 1}
