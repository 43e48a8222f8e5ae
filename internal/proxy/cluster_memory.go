package proxy

import (
	"cmp"
	"context"
	"errors"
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
	// paths is zero unless Serve runs the proxy.
	paths  statePaths
	logger *slog.Logger
	// current is never nil. Only the routing replaces it.
	current atomic.Pointer[savedState]
	changes rpc.WakeSignal

	// ownsFiles is false while another process may serve the proxy's address.
	ownsFiles atomic.Bool

	// mutex serializes the writes of the files, and guards saved, which is the content of the one at savedPath.
	mutex     sync.Mutex
	saved     savedState
	savedPath string
}

// newClusterMemory selects the cluster with which a process starts. A new value of --cluster-id is the
// operator's choice, and replaces earlier. An unchanged one also stands for the restores that the proxy has followed.
func newClusterMemory(options *Options, earlier savedState) *clusterMemory {
	if options.ClusterID != 0 && options.ClusterID != earlier.ConfiguredClusterID && options.ClusterID != earlier.ClusterID {
		earlier = savedState{}
	}
	earlier.ConfiguredClusterID = cmp.Or(options.ClusterID, earlier.ConfiguredClusterID)
	earlier.IsAtStandbySite = earlier.IsAtStandbySite && earlier.hasSameStandbySite(options)
	earlier.StandbyEndpoints = options.StandbyEndpoints
	// Other endpoints may be rack proxies, which the members would bypass.
	if !slices.Equal(earlier.Endpoints, options.Endpoints) {
		earlier.Endpoints = options.Endpoints
		earlier.MemberAddresses = nil
	}
	m := &clusterMemory{logger: options.Logger, changes: rpc.NewWakeSignal()}
	m.current.Store(&earlier)
	return m
}

// hasSameStandbySite is false once the standby site has become that of --endpoints, or both lists name other machines.
func (s *savedState) hasSameStandbySite(options *Options) bool {
	isFormerStandby := func(endpoint string) bool { return slices.Contains(s.StandbyEndpoints, endpoint) }
	if slices.Equal(s.Endpoints, options.Endpoints) {
		return len(options.StandbyEndpoints) > 0
	}
	return slices.ContainsFunc(options.StandbyEndpoints, isFormerStandby) && !slices.ContainsFunc(options.Endpoints, isFormerStandby)
}

// loadClusterMemory prefers inherited, which is from a running predecessor, to the file of the proxy at address.
func loadClusterMemory(config *Config, address net.Addr, inherited clusterIDs) (*clusterMemory, error) {
	paths := config.getStatePaths(address)
	saved, path, err := paths.readState()
	if err != nil && config.ClusterID == 0 && inherited.ClusterID == 0 {
		return nil, fmt.Errorf("read this proxy's cluster from %s: %w; name it with --cluster-id", path, err)
	}
	earlier := saved
	if inherited.ClusterID != 0 && inherited != saved.clusterIDs {
		earlier = savedState{clusterIDs: inherited}
	}
	m := newClusterMemory(&config.Options, earlier)
	m.paths = paths
	if saved.ClusterID != 0 && saved.ClusterID == m.current.Load().ClusterID {
		config.Logger.Info("starting with the saved cluster", "clusterID", fmt.Sprintf("%x", saved.ClusterID), "path", path)
	}
	return m, nil
}

// acquireFiles saves the state from now on. It reads the files again, because a predecessor may have written them.
func (m *clusterMemory) acquireFiles() {
	m.mutex.Lock()
	m.saved, m.savedPath, _ = m.paths.readState() // An unreadable file is overwritten.
	m.ownsFiles.Store(true)
	m.mutex.Unlock()
	m.saveState()
}

// releaseFiles leaves the files to the next process. It does not wait for a write, whose disk may be stalled.
func (m *clusterMemory) releaseFiles() { m.ownsFiles.Store(false) }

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
	if previous.ClusterID == router.ClusterID && previous.IsAtStandbySite == router.IsAtStandbySite() &&
		slices.Equal(previous.MemberAddresses, memberAddresses) {
		return
	}
	next := *previous
	next.ClusterID = router.ClusterID
	next.FormerClusterID = router.FormerClusterID
	next.MemberAddresses = memberAddresses
	next.IsAtStandbySite = router.IsAtStandbySite()
	m.current.Store(&next)
	if previous.ClusterID != next.ClusterID {
		m.saveState()
	} else {
		m.changes.NotifyWaiter()
	}
}

// saveState does nothing if the durable file is current. A failure stops no call, and maintainFile tries again.
func (m *clusterMemory) saveState() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := *m.current.Load()
	isSaved := reflect.DeepEqual(state, m.saved)
	if !m.ownsFiles.Load() || state.ClusterID == 0 || isSaved && m.savedPath == m.paths.durablePath {
		return
	}
	durableErr := m.paths.writeDurableState(state)
	if durableErr == nil {
		m.saved, m.savedPath = state, m.paths.durablePath
	}
	if durableErr == nil || isSaved {
		return
	}
	if err := writeStateFile(m.paths.volatilePath, state); err != nil {
		m.logger.Error("cannot save this proxy's cluster, so a restart may accept another", "error", errors.Join(durableErr, err))
		return
	}
	m.saved, m.savedPath = state, m.paths.volatilePath
	m.logger.Warn("cannot write --state-dir, so a reboot may make this proxy accept another cluster",
		"fallbackPath", m.savedPath, "error", durableErr)
}

// maintainFile saves the members until ctx ends.
func (m *clusterMemory) maintainFile(ctx context.Context) {
	for ctx.Err() == nil {
		m.saveState()
		select {
		case <-m.changes:
		case <-time.After(stateRetryInterval):
		case <-ctx.Done():
		}
	}
}
