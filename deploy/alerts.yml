# Prometheus alert rules. They expect one scrape job per cluster, whose name starts with "quorate".
# The names of the proxies' jobs also contain "proxy" or "proxies", those of archivers "archiver", and that of a standby "standby".
groups:
  - name: quorate
    rules:
      - alert: QuorateReplicaDown
        expr: up{job=~"quorate.*", job!~".*(prox(y|ies)|archiver|standby).*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it with its usual command."
      - alert: QuorateClusterUnavailable
        expr: count by (job) (up{job=~"quorate.*", job!~".*(prox(y|ies)|archiver|standby).*"} unless on (job, instance) quorate_proxy_refused_calls_total) unless on (job) quorate_is_available == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No replica of {{ $labels.job }} serves consistent requests. `quorate status` gives the reason."
      - alert: QuorateReplicaUnavailable
        expr: quorate_is_available == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is cut off, catching up or has a stalled disk."
      - alert: QuorateNoFailureTolerance
        expr: max by (job) (quorate_cluster_failure_tolerance) == 0 and on (job) quorate_peer_healthy == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more failure or reboot stops {{ $labels.job }}. `quorate status` gives the next action."
      - alert: QuorateClusterDegraded
        expr: max by (job) (quorate_cluster_health{state="healthy"}) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has a lasting problem, such as a certificate near its expiry. `quorate status` gives the next action."
      - alert: QuorateSpareLost
        expr: max by (job) (quorate_cluster_spares) < max by (job) (max_over_time(quorate_cluster_spares[1d]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A spare of {{ $labels.job }} has replaced a dead voter, or has failed. `quorate status` shows which. Add another."
      - alert: QuorateFrequentElections
        expr: max by (job) (increase(quorate_leader_changes_total[15m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} changes leaders often. Check fsync latency, CPU and the network."
      - alert: QuorateReplicaLagging
        expr: quorate_peer_lag_entries > 10000 or quorate_peer_healthy == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} does not keep up with the leader."
      - alert: QuorateHistoryRolledBack
        expr: quorate_rollback_refusals_total > 0
        labels: {severity: critical}
        annotations:
          summary: "A client of {{ $labels.instance }} has seen a revision that the cluster lacks, so tokens may repeat. `quorate status` gives the remedy."
      - alert: QuorateSlowMember
        expr: max by (job, member) (quorate_member_slow) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is slow. Check its machine for packet loss, a saturated link and CPU throttling."
      - alert: QuorateCriticalZone
        expr: max by (job) (quorate_cluster_critical_zones) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Losing one zone would stop {{ $labels.job }}. `quorate status` names it."
      - alert: QuorateSlowDisk
        expr: histogram_quantile(0.99, rate(quorate_wal_sync_duration_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The fsync p99 of {{ $labels.instance }} is above 50 ms."
      - alert: QuorateSlowRequests
        expr: histogram_quantile(0.99, rate(quorate_request_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.method }} on {{ $labels.instance }} is above 100 ms."
      - alert: QuorateRefusingRequests
        expr: sum without (method) (rate(quorate_request_failures_total{code=~"ResourceExhausted|Unavailable"}[2m])) > 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails requests with {{ $labels.code }}."
      - alert: QuorateNearQuota
        expr: quorate_store_live_bytes / quorate_store_quota_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of --quota. Delete keys or raise it."
      - alert: QuorateWatchersLagging
        expr: quorate_watch_max_lag_revisions > 100000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Watchers on {{ $labels.instance }} are far behind. Its /ui lists them."
      - alert: QuorateWatchersCutOff
        expr: increase(quorate_watch_cut_offs_total[10m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cut off watchers ({{ $labels.reason }}). Fix slow clients or raise --history-size."
      - alert: QuorateMassLeaseExpiry
        expr: >-
          max by (job) (increase(quorate_leases_expired_total[1m])) > 100
          and max by (job) (increase(quorate_leases_expired_total[1m])) > 0.1 * max by (job) (max_over_time(quorate_leases[2m]))
        labels: {severity: warning}
        annotations:
          summary: "Over 10% of the leases of {{ $labels.job }} expired within a minute."
      - alert: QuorateProxiesDown
        expr: count by (job) (up{job=~"quorate.*prox(y|ies).*"} == 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} proxies of {{ $labels.job }} do not answer."
      - alert: QuorateProxiesWithoutUpstream
        expr: count by (job) (quorate_proxy_is_available == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} proxies of {{ $labels.job }} reach no upstream. Their /readyz and logs give the reason."
      - alert: QuorateProxiesRefusingCalls
        expr: sum by (job) (rate(quorate_proxy_refused_calls_total[2m])) > 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The proxies of {{ $labels.job }} refuse calls because of overload. `quorate top` names the busiest clients."
      - alert: QuorateArchiveBehind
        expr: min by (job) (quorate_archive_lag_seconds) > 10 or max by (job) (up{job=~"quorate.*archiver.*"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No archiver of {{ $labels.job }} keeps up, so a disaster would lose recent writes. Their logs give the reason."
      - alert: QuorateArchiveGap
        expr: quorate_archive_gaps_total > 0 unless quorate_archive_gaps_total offset 1h == quorate_archive_gaps_total
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} missed a part of the log. `quorate archive verify` shows what can be restored."
      - alert: QuorateArchiveBaseOverdue
        expr: min by (job) (quorate_archive_base_overdue_seconds) > 1800
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} writes no base, so restores take longer and the archive grows."
      - alert: QuorateStandbyBehind
        expr: >-
          quorate_standby_lag_seconds > 30
          or (up{job=~"quorate.*standby.*"} unless on (job, instance) quorate_standby_lag_seconds)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is behind, down or no standby. `quorate standby status` gives the reason."
