package monitor

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/service/health"
)

const (
	// clusterViewTTL bounds the peer connections that clients of /metrics and /ui cause.
	clusterViewTTL = 500 * time.Millisecond
	// healthyViewTTL applies to /metrics while all members are connected, because each report costs a TLS handshake.
	healthyViewTTL = 10 * time.Second
	reportTimeout  = time.Second
)

// memberReport is what replicas exchange. It is open to every client, so it must hold no key or user.
type memberReport struct {
	Health        health.Report `json:"health"`
	AppliedIndex  uint64        `json:"appliedIndex"`
	UptimeSeconds float64       `json:"uptimeSeconds"`
	// OperationCounts are cumulative. The page derives rates from consecutive reports.
	OperationCounts map[string]uint64 `json:"operationCounts"`
}

// memberView is a member as this replica sees it. Details is nil if it has sent no report.
type memberView struct {
	health.Member
	ID            string        `json:"id"`
	ClientAddress string        `json:"clientAddress"`
	IsSelf        bool          `json:"isSelf"`
	IsLeader      bool          `json:"isLeader"`
	Details       *memberReport `json:"details"`
}

type clusterView struct {
	Verdict health.Verdict `json:"verdict"`
	Members []memberView   `json:"members"`
}

type clusterViewCache struct {
	mutex     sync.Mutex
	view      clusterView
	fetchTime time.Duration
	// fetches leaves at most one request for a report pending per member.
	fetches singleflight.Group
}

func (m *monitor) encodeReport() json.RawMessage {
	counts := map[string]uint64{"renewals": m.Backend.Executor.GetRenewalCount(), "events": m.WatchHub.GetStatistics().EventCount}
	for _, method := range m.methods {
		for _, count := range method.getLatency().counts {
			counts[method.name] += count
		}
		for code := range codeCount {
			counts["failures"] += method.failureCounts[code].Load()
		}
	}
	encoded, _ := json.Marshal(memberReport{ // Without a report, the member is judged by its connection.
		Health: health.Report{
			Problem: m.Backend.Node.DescribeProblem(), DataBytes: m.Replica.GetMachine().GetDataBytes(), QuotaBytes: m.QuotaBytes, Certificates: m.ListCertificates(),
			Placement: m.Backend.Admin.GetPlacement(), History: m.Backend.Admin.GetHistory(),
			SpareReport: m.Backend.Admin.GetSpareReport(),
		},
		AppliedIndex: m.Replica.GetStatus().AppliedIndex, UptimeSeconds: clock.ReadMonotonic().Seconds(), OperationCounts: counts,
	})
	return encoded
}

// getClusterView needs no quorum, and takes at most reportTimeout. It reuses a healthy view for maxHealthyAge.
func (m *monitor) getClusterView(maxHealthyAge time.Duration) clusterView {
	cache := &m.clusterCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	maxAge := clusterViewTTL
	if cache.view.Verdict.State == health.Healthy && m.isFullyConnected() {
		maxAge = maxHealthyAge
	}
	if cache.fetchTime != 0 && clock.ReadMonotonic()-cache.fetchTime < maxAge {
		return cache.view
	}
	status := m.Replica.GetStatus()
	views, members := make([]memberView, len(status.Membership)), make([]health.Member, len(status.Membership))
	var queries sync.WaitGroup
	for index, member := range status.Membership {
		queries.Go(func() {
			view := m.queryMember(member, member.ID == status.MemberID)
			if view.IsReachable && view.Details == nil && status.LeaderID == 0 {
				view.Problem = "connected, but no leader is known"
			}
			view.IsLeader = member.ID == status.LeaderID
			views[index], members[index] = view, view.Member
		})
	}
	queries.Wait()
	cache.view, cache.fetchTime = clusterView{health.EvaluateMembers(members), views}, clock.ReadMonotonic()
	return cache.view
}

func (m *monitor) isFullyConnected() bool {
	status := m.Replica.GetStatus()
	return status.IsAvailable && len(status.Membership) == len(m.clusterCache.view.Members) && !slices.ContainsFunc(status.Membership, func(member raft.Member) bool {
		return member.ID != status.MemberID && !m.Peers.IsConnected(member.ID)
	})
}

func (m *monitor) queryMember(member raft.Member, isSelf bool) memberView {
	view := memberView{ID: formatID(uint64(member.ID)), ClientAddress: member.ClientAddress, IsSelf: isSelf}
	view.Member = health.Member{Name: cmp.Or(member.Name, view.ID), IsLearner: member.IsLearner, IsReachable: isSelf || m.Peers.IsConnected(member.ID)}
	if !view.IsReachable {
		return view
	}
	results := m.clusterCache.fetches.DoChan(view.ID, func() (any, error) {
		if isSelf {
			return m.encodeReport(), nil
		}
		return m.Peers.FetchReport(member)
	})
	select {
	case <-time.After(reportTimeout):
		view.ConnectionError = "no answer within " + reportTimeout.String()
	case result := <-results:
		var report memberReport
		if result.Err != nil {
			view.ConnectionError = result.Err.Error()
		} else if json.Unmarshal(result.Val.(json.RawMessage), &report) == nil {
			view.Details, view.Report = &report, report.Health
		}
	}
	return view
}

func formatID(id uint64) string { return strconv.FormatUint(id, 16) }
