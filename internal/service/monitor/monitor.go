// Package monitor serves a replica's Prometheus metrics at /metrics and its read-only page at /ui.
//
// Only request and fsync latencies are recorded as they occur. Everything else is read when it is requested.
package monitor

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/service/api"
	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
)

// maxConcurrentScrapes bounds the work that clients of /metrics, who need no token, can cause.
const maxConcurrentScrapes = 4

// Sources holds the parts of a replica that are monitored.
type Sources struct {
	Replica     *replica.Replica
	Backend     *api.Backend
	WatchHub    *watch.Hub
	SyncLatency *Histogram
	IsConnected func(raft.MemberID) bool
	QuotaBytes  int64
}

type monitor struct {
	Sources
	methods []*methodStatistics
}

// Register starts to measure the methods that router already has, and adds /metrics and /ui to mux.
func Register(router *rpc.Router, mux *http.ServeMux, sources Sources) {
	m := &monitor{Sources: sources, methods: measureMethods(router)}
	sources.Backend.ObserveBatchedRequests(buildBatchObserver(m.methods))
	registry := prometheus.NewRegistry()
	registry.MustRegister(m, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(sources.WatchHub.BuildCollectors()...)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	m.registerUI(mux)
}

// memberState is what this replica knows of a member. Only a leader knows LagEntries and IsHealthy of its peers.
type memberState struct {
	ID            string  `json:"id"`
	Name          string  `json:"name"`
	ClientAddress string  `json:"clientAddress"`
	IsSelf        bool    `json:"isSelf"`
	IsLeader      bool    `json:"isLeader"`
	IsLearner     bool    `json:"isLearner"`
	IsConnected   bool    `json:"isConnected"`
	IsHealthy     *bool   `json:"isHealthy"`
	LagEntries    *uint64 `json:"lagEntries"`
}

func (m *monitor) listMembers(status *replica.Status) []memberState {
	members := make([]memberState, len(status.Membership))
	for index, member := range status.Membership {
		isSelf := member.ID == status.MemberID
		members[index] = memberState{
			ID: formatID(uint64(member.ID)), Name: member.Name, ClientAddress: member.ClientAddress, IsSelf: isSelf,
			IsLeader: member.ID == status.LeaderID, IsLearner: member.IsLearner, IsConnected: isSelf || m.IsConnected(member.ID),
		}
		for _, peer := range status.Peers {
			if peer.ID == member.ID {
				members[index].IsHealthy = new(peer.IsHealthy && peer.IsVerified)
				members[index].LagEntries = new(status.CommitIndex - min(peer.MatchIndex, status.CommitIndex))
			}
		}
	}
	return members
}
