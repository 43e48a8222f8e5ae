package monitor

import (
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"

	"quorate/internal/platform/version"
	"quorate/internal/service/health"
)

// metricWriter sends metrics whose descriptions are built for each scrape.
type metricWriter chan<- prometheus.Metric

func newDescription(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("quorate_"+name, help, nil, labels)
}

func (w metricWriter) writeGauge(name, help string, value float64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.GaugeValue, value)
}

func (w metricWriter) writeFlag(name, help string, isSet bool, labels prometheus.Labels) {
	var value float64
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value, labels)
}

func (w metricWriter) writeCounter(name, help string, value uint64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.CounterValue, float64(value))
}

// Describe sends nothing, which makes this an unchecked collector: its labels follow the membership.
func (*monitor) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *monitor) Collect(metrics chan<- prometheus.Metric) {
	m.collectConsensus(metrics)
	m.collectRequests(metrics)
	m.collectStore(metrics)
	m.collectLocks(metrics)
	m.collectQueues(metrics)
	m.collectHealth(metrics)
}

func (m *monitor) collectConsensus(w metricWriter) {
	status := m.Replica.GetStatus()
	w.writeFlag("info", "The version and identity of the replica.", true,
		prometheus.Labels{"version": version.GetRelease(), "cluster_id": formatID(status.ClusterID), "member_id": formatID(uint64(status.MemberID))})
	w.writeFlag("has_leader", "Whether the replica knows a leader.", status.LeaderID != 0, nil)
	w.writeFlag("is_leader", "Whether the replica leads.", status.LeaderID == status.MemberID, nil)
	w.writeFlag("is_verified", "Whether the replica's disk is known to be current.", status.IsVerified, nil)
	w.writeFlag("is_available", "Whether a read barrier succeeded within three election timeouts.", status.IsAvailable, nil)
	w.writeCounter("leader_changes_total", "Elected leaders that this process has seen.", status.LeaderChangeCount, nil)
	w.writeGauge("quorum_delay_seconds", "Round trip to the nearest majority, or the penalty for lost packets or stalls.", status.QuorumDelay.Seconds(), nil)
	w.writeFlag("spare_replacement_pending", "Whether this leader plans to replace a silent voter by a spare.", status.Replacement.VoterID != 0, nil)
	w.writeGauge("raft_term", "Current Raft term.", float64(status.Term), nil)
	w.writeGauge("raft_commit_index", "Highest log index known to be committed.", float64(status.CommitIndex), nil)
	w.writeGauge("raft_applied_index", "Highest applied log index.", float64(status.AppliedIndex), nil)
	for _, member := range status.Membership {
		if member.ID == status.MemberID {
			continue
		}
		labels := prometheus.Labels{"peer": member.Name, "peer_id": formatID(uint64(member.ID))}
		w.writeFlag("peer_connected", "Whether the replica has a connection to the peer.", m.Peers.IsConnected(member.ID), labels)
		for _, peer := range status.Peers {
			if peer.ID == member.ID {
				lagEntries := status.CommitIndex - min(peer.MatchIndex, status.CommitIndex)
				w.writeFlag("peer_healthy", "Whether the peer is verified and answers. Only the leader reports it.", peer.IsHealthy && peer.IsVerified, labels)
				w.writeGauge("peer_lag_entries", "Committed entries that the peer has not saved. Only the leader reports it.", float64(lagEntries), labels)
			}
		}
	}
	syncLatency := m.getSyncLatency()
	w <- syncLatency.buildMetric(newDescription("wal_sync_duration_seconds", "Duration of a WAL write and its fdatasync.", nil))
}

func (m *monitor) getSyncLatency() (latency distribution) {
	latency.addHistogram(m.SyncLatency)
	return latency
}

func (m *monitor) collectRequests(w metricWriter) {
	for _, method := range m.methods {
		latency := method.getLatency()
		w <- latency.buildMetric(newDescription("request_duration_seconds", "Duration of successful calls.", prometheus.Labels{"method": method.name}))
		for code := range codeCount {
			// The codes that alerts use are reported from the start, because rate() misses a series' first value.
			if count := method.failureCounts[code].Load(); count > 0 || code == codes.ResourceExhausted || code == codes.Unavailable {
				w.writeCounter("request_failures_total", "Calls that were refused or failed.", count, prometheus.Labels{"method": method.name, "code": code.String()})
			}
		}
	}
}

func (m *monitor) collectStore(w metricWriter) {
	machine := m.Replica.GetMachine()
	store := machine.GetStore()
	sizes := store.GetSizes()
	leaseCount, expiredCount := machine.GetLeaseCounts()
	w.writeGauge("revision", "Current revision.", float64(store.GetRevision()), nil)
	w.writeGauge("compact_revision", "Oldest revision in the history.", float64(store.GetCompactRevision()), nil)
	w.writeGauge("keys", "Keys at the current revision.", float64(sizes.KeyCount), nil)
	w.writeGauge("store_live_bytes", "Size of the current keys, values and leases, which the quota limits.", float64(machine.GetDataBytes()), nil)
	w.writeGauge("store_quota_bytes", "Size above which puts are refused.", float64(m.QuotaBytes), nil)
	w.writeGauge("store_history_bytes", "Memory that the history holds.", float64(sizes.HistoryBytes), nil)
	w.writeGauge("store_allocated_bytes", "All memory that the store references.", float64(sizes.AllocatedBytes), nil)
	w.writeGauge("leases", "Live leases in the cluster.", float64(leaseCount), nil)
	var isOverloaded float64
	if machine.IsOverloaded() {
		isOverloaded = 1
	}
	w.writeGauge("leases_extended", "1 while an overload extends renewals and defers expiry.", isOverloaded, nil)
	w.writeCounter("leases_expired_total", "Lease expiries in the cluster that this process has applied.", expiredCount, nil)
	w.writeCounter("lease_renewals_total", "Lease renewals that this replica has proposed.", m.Backend.Executor.GetRenewalCount(), nil)
	w.writeCounter("large_read_time_slices_total", "Time slices of about 1 ms that large reads have used.", m.Backend.LargeReads.GetTimeSliceCount(), nil)
}

func (m *monitor) collectHealth(w metricWriter) {
	view := m.getClusterView(healthyViewTTL)
	verdict := view.Verdict
	for _, member := range view.Members {
		w.writeFlag("member_slow", "Whether a majority of the voters finds the member slow.", member.IsSlow, prometheus.Labels{"member": member.Name})
	}
	w.writeGauge("cluster_spares", "Spares that serve, and so could replace a dead voter.", float64(verdict.SpareCount), nil)
	w.writeGauge("cluster_critical_zones", "Zones whose loss would lose the quorum.", float64(verdict.CriticalZoneCount), nil)
	for _, state := range []health.State{health.Healthy, health.Degraded, health.Unavailable} {
		w.writeFlag("cluster_health", "The verdict on the cluster, as seen from this replica.", verdict.State == state, prometheus.Labels{"state": string(state)})
	}
	history := m.Backend.Admin.GetHistory()
	w.writeGauge("restore_delay_seconds", "Time for which a restored cluster still refuses new locks and leased keys.",
		history.RestoreDelaySeconds, nil)
	w.writeCounter("rollback_refusals_total", "Probes of clients and proxies that had seen a revision which the cluster lacks.",
		history.RollbackRefusalCount, nil)
	w.writeGauge("cluster_failure_tolerance", "Further voters that may fail or reboot.", float64(verdict.FailureTolerance), nil)
	for _, certificate := range m.ListCertificates() {
		w.writeGauge("certificate_expiry_timestamp_seconds", "Unix time at which a TLS file expires.", float64(certificate.NotAfter.Unix()), prometheus.Labels{"flag": certificate.Flag})
	}
}
