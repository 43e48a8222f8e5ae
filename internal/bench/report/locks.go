package report

import (
	"fmt"
	"strings"
)

// LockCosts is what a workload of package locks measures besides its counters and latencies. Zero means not measured.
// A completed job, and a participant that has passed a barrier, each count as a grant.
type LockCosts struct {
	ClientCount    int `json:"clients"`
	ContenderCount int `json:"contenders"`
	// JoinedCount contenders, which had all started at once, had their keys and watches after JoinSeconds.
	JoinedCount int     `json:"joined_contenders"`
	JoinSeconds float64 `json:"join_seconds"`
	// BytesPerContender is the largest growth of a replica's live heap and stacks during the join.
	BytesPerContender float64 `json:"bytes_per_contender"`
	// LeaseCount is the number of leases in the cluster at the end of the measurement.
	LeaseCount int64 `json:"leases"`
	// EntryCount log entries were committed, and EventCount watch events sent to clients, during the measurement.
	EntryCount int64 `json:"log_entries"`
	EventCount int64 `json:"watch_events"`
	// RequestCount calls, including renewals, succeeded on the replicas during the measurement.
	RequestCount int64 `json:"replica_requests"`
}

// divideByGrants returns total per grant, or 0 without one.
func (r *Result) divideByGrants(total float64) float64 {
	if grantCount := r.GetCount(Acquisitions); grantCount > 0 {
		return total / float64(grantCount)
	}
	return 0
}

func (r *Result) getMicrosecondsPerGrant(usages ...[]ProcessUsage) float64 {
	var cores float64
	for _, group := range usages {
		cores += r.ComputeCost(group).Cores
	}
	return r.divideByGrants(cores * r.DurationSeconds * 1e6)
}

// lockColumns are the figures of a result that has LockCosts.
var lockColumns = []tableColumn{
	{"grants/s", func(r *Result) float64 { return float64(r.GetCount(Acquisitions)) / r.DurationSeconds }},
	{"handover p50 ms", func(r *Result) float64 { return r.GetLatency(Handover).P50 }},
	{"handover p99 ms", func(r *Result) float64 { return r.GetLatency(Handover).P99 }},
	{"claim p50 ms", func(r *Result) float64 { return r.GetLatency(Claim).P50 }},
	{"claim p99 ms", func(r *Result) float64 { return r.GetLatency(Claim).P99 }},
	{"barrier p50 ms", func(r *Result) float64 { return r.GetLatency(Barrier).P50 }},
	{"barrier max ms", func(r *Result) float64 { return r.GetLatency(Barrier).Max }},
	{"server µs/grant", func(r *Result) float64 { return r.getMicrosecondsPerGrant(r.Servers) }},
	{"proxy µs/grant", func(r *Result) float64 { return r.getMicrosecondsPerGrant(r.Proxies, r.HostProxies) }},
	{"requests/grant", func(r *Result) float64 { return r.divideByGrants(float64(r.Locks.RequestCount)) }},
	{"entries/grant", func(r *Result) float64 { return r.divideByGrants(float64(r.Locks.EntryCount)) }},
	{"events/grant", func(r *Result) float64 { return r.divideByGrants(float64(r.Locks.EventCount)) }},
	{"join s", func(r *Result) float64 { return r.Locks.JoinSeconds }},
	{"not joined", func(r *Result) float64 { return float64(r.Locks.ContenderCount - r.Locks.JoinedCount) }},
	{"bytes/contender", func(r *Result) float64 { return r.Locks.BytesPerContender }},
	{"leases", func(r *Result) float64 { return float64(r.Locks.LeaseCount) }},
}

func (r *Result) formatLockCosts(text *strings.Builder) {
	var figures []string
	for _, column := range lockColumns {
		if value := column.getValue(r); value != 0 {
			figures = append(figures, column.title+" "+formatNumber(value))
		}
	}
	fmt.Fprintf(text, "  %d contenders of %d clients: %s\n",
		r.Locks.ContenderCount, r.Locks.ClientCount, strings.Join(figures, ", "))
}
