package monitor

import "github.com/prometheus/client_golang/prometheus"

func (m *monitor) collectLocks(w metricWriter) {
	counts := m.Replica.GetMachine().GetLockCounts()
	w.writeGauge("lock_holders", "Granted contenders in the cluster.", float64(counts.HolderCount), nil)
	w.writeGauge("lock_waiters", "Waiting contenders in the cluster.", float64(counts.WaiterCount), nil)
	description := newDescription("lock_wait_seconds",
		"Log time until a grant, for the grants that this process has applied.", nil)
	w <- prometheus.MustNewConstSummary(description, counts.GrantCount, counts.WaitTime.Seconds(), nil)
}
