package proxy

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/proxy/route"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// stateRetryInterval separates the attempts to write the state file after a failure.
const stateRetryInterval = 10 * time.Second

// clusterMemory keeps the savedState of a proxy, so that its next process belongs to the same cluster.
// See journal/proxy-remembers-cluster.md.
type clusterMemory struct {
	// path is "" unless Serve runs the proxy.
	path   string
	logger *slog.Logger
	// current is never nil. Only the routing replaces it.
	current atomic.Pointer[savedState]
	changes rpc.WakeSignal

	// mutex serializes the writes of the file, and guards saved, which is its content.
	mutex sync.Mutex
	saved savedState
}

// newClusterMemory selects the cluster with which a process starts. A new value of --cluster-id is the
// operator's choice, and replaces earlier. An unchanged one also stands for the restores that the proxy has followed.
func newClusterMemory(options *Options, earlier savedState) *clusterMemory {
	if options.ClusterID != 0 && options.ClusterID != earlier.ConfiguredClusterID && options.ClusterID != earlier.ClusterID {
		earlier = savedState{}
	}
	earlier.ConfiguredClusterID = cmp.Or(options.ClusterID, earlier.ConfiguredClusterID)
	// Other endpoints may be rack proxies, which the members would bypass.
	if !slices.Equal(earlier.Endpoints, options.Endpoints) {
		earlier.Endpoints = options.Endpoints
		earlier.MemberAddresses = nil
	}
	m := &clusterMemory{logger: options.Logger, changes: rpc.NewWakeSignal()}
	m.current.Store(&earlier)
	return m
}

// loadClusterMemory prefers inherited, which is from a running predecessor, to the file of the proxy at address.
func loadClusterMemory(config *Config, address net.Addr, inherited clusterIDs) (*clusterMemory, error) {
	path := config.getStatePath(address)
	saved, err := readStateFile(path)
	if err != nil && config.ClusterID == 0 && inherited.ClusterID == 0 {
		return nil, fmt.Errorf("read this proxy's cluster from %s: %w; name it with --cluster-id", path, err)
	}
	earlier := saved
	if inherited.ClusterID != 0 && inherited != saved.clusterIDs {
		earlier = savedState{clusterIDs: inherited}
	}
	m := newClusterMemory(&config.Options, earlier)
	m.path = path
	m.saved = saved
	return m, nil
}

// recordRouter precedes the use of the router's upstreams. It blocks until a new cluster is saved, because no client
// may see one that the next process would not know.
func (m *clusterMemory) recordRouter(router *route.Router) {
	if router.Status == nil || router.Status.Header.ClusterID != router.ClusterID {
		return
	}
	var memberAddresses []string
	if router.Status.Tier == batchrpc.ReplicaTier {
		memberAddresses = router.Status.MemberAddresses
	}
	previous := m.current.Load()
	if previous.ClusterID == router.ClusterID && slices.Equal(previous.MemberAddresses, memberAddresses) {
		return
	}
	next := *previous
	next.ClusterID = router.ClusterID
	next.FormerClusterID = router.FormerClusterID
	next.MemberAddresses = memberAddresses
	m.current.Store(&next)
	if previous.ClusterID != next.ClusterID {
		m.saveState()
	} else {
		m.changes.NotifyWaiter()
	}
}

// saveState does nothing if the file is current. A failure stops no call, and maintainFile tries again.
func (m *clusterMemory) saveState() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := *m.current.Load()
	if m.path == "" || state.ClusterID == 0 || reflect.DeepEqual(state, m.saved) {
		return
	}
	if err := writeStateFile(m.path, state); err != nil {
		m.logger.Error("cannot save this proxy's cluster, so a restart may accept another", "path", m.path, "error", err)
		return
	}
	m.saved = state
}

// maintainFile saves the members until ctx ends, unless the file belongs to a successor.
func (m *clusterMemory) maintainFile(ctx context.Context, successorCount *atomic.Int32) {
	for ctx.Err() == nil {
		if successorCount.Load() == 0 {
			m.saveState()
		}
		select {
		case <-m.changes:
		case <-time.After(stateRetryInterval):
		case <-ctx.Done():
		}
	}
}
