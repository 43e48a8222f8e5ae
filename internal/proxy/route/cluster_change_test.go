package route

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
)

func TestHostFollowsOneOfTwoRacksOnlyIfThatRackHasLeftItsCluster(t *testing.T) {
	w := newWorld(t, 2, 1, "")
	rack := &w.servers[0].status
	// A status without a tier marks the other address as gone, as a refused connection does.
	rack.Tier, rack.Header.ClusterID, w.servers[1].status = batchrpc.ReplicaTier+1, 2, batchrpc.Status{}
	rack.AncestorIDs = []uint64{1}
	if w.runFor(time.Minute); w.proxies[0].ClusterID != 1 {
		t.Fatal("the host has followed a rack that was started with another cluster")
	}
	rack.FormerClusterID = 1
	if w.runFor(time.Minute); w.proxies[0].ClusterID != 2 {
		t.Fatal("the host has not followed a rack that moved from its cluster")
	}
}

// The outage before a restore raises the retryDelay of every endpoint to maxRetryDelay.
func TestFirstAnswerOfRestoredClusterEndsBackoff(t *testing.T) {
	w := newWorld(t, 3, 20, "")
	for _, s := range w.servers {
		s.status.Tier = 0
	}
	w.runFor(10 * time.Second)
	for _, s := range w.servers {
		s.status.Tier, s.status.Header.ClusterID = batchrpc.ReplicaTier, 2
		s.status.AncestorIDs = []uint64{1}
	}
	const maxDelay = 4 * minRetryDelay
	delays := map[*simulatedProxy]time.Duration{}
	for range 3 * time.Second / tick {
		w.runFor(tick)
		for _, p := range w.proxies {
			if p.ClusterID == 1 && slices.ContainsFunc(p.endpoints, func(e *endpointState) bool { return e.clusterID == 2 }) {
				delays[p] += tick
			}
		}
	}
	for index, p := range w.proxies {
		if p.ClusterID != 2 || delays[p] > maxDelay {
			t.Errorf("proxy %d has cluster %d at %v after the first answer, expected cluster 2 within %v", index, p.ClusterID, delays[p], maxDelay)
		}
	}
}

func TestStandbySiteIsFollowedOnlyAfterLossOfOwnSite(t *testing.T) {
	w := newWorld(t, 4, 1, "")
	p := w.proxies[0]
	p.endpoints[3].IsStandbySite = true
	p.removeOtherUpstreams(nil)
	promoted := &w.servers[3].status
	promoted.Header.ClusterID = 2
	promoted.AncestorIDs = []uint64{1}
	w.runFor(time.Minute)
	if p.ClusterID != 1 || p.endpoints[3].clusterID == 2 {
		t.Fatalf("the proxy has cluster %d, and has probed cluster %d at the standby, expected no contact",
			p.ClusterID, p.endpoints[3].clusterID)
	}
	// Two replicas fail their probes, but still accept connections.
	w.servers[0].status = batchrpc.Status{}
	for _, s := range w.servers[1:3] {
		s.isDead = true
	}
	w.runFor(time.Minute)
	if p.ClusterID != 1 || p.endpoints[3].clusterID != 2 {
		t.Fatalf("the proxy has cluster %d, and has probed cluster %d at the standby, expected a refusal",
			p.ClusterID, p.endpoints[3].clusterID)
	}
	w.servers[1].status = batchrpc.Status{}
	w.servers[1].isDead = false
	w.runFor(time.Minute)
	if p.ClusterID != 2 || w.findServer(p.Active) != w.servers[3] {
		t.Fatalf("the proxy has cluster %d and the upstream %v, expected the promoted standby", p.ClusterID, p.Active)
	}
	if err := p.checkCluster(&Upstream{endpointState: &endpointState{clusterID: 1}}, &batchrpc.Status{}); err == nil || !strings.Contains(err.Error(), "stop its replicas") {
		t.Errorf("the former cluster is refused with %v, expected the advice to stop it", err)
	}
}

func TestUnrelatedClusterIsNeverFollowed(t *testing.T) {
	w := newWorld(t, 3, 1, "")
	for _, s := range w.servers {
		s.status.Header.ClusterID = 2
		s.status.AncestorIDs = []uint64{3}
	}
	w.runFor(time.Minute)
	if p := w.proxies[0]; p.ClusterID != 1 || p.Active != nil {
		t.Fatalf("the proxy has cluster %d and the active upstream %v, expected 1 and none", p.ClusterID, p.Active)
	}
}

func TestRollbackIsFinalUntilRestore(t *testing.T) {
	w := newWorld(t, 3, 1, "")
	p := w.proxies[0]
	refuseConnection := func() {
		_ = p.HandleProbe(w.now, p.connectEndpoint(p.endpoints[0]), nil, roundTrip, &RollbackError{ClusterID: 1})
		w.runFor(time.Minute)
	}
	refuseConnection()
	if p.Active != nil {
		t.Fatal("the proxy uses the cluster that was rolled back, because its other probes succeed")
	}
	for _, s := range w.servers {
		s.status.Header.ClusterID = 2
		s.status.AncestorIDs = []uint64{1}
	}
	w.runFor(time.Minute)
	// A late refusal by the former cluster says nothing about its descendant.
	refuseConnection()
	if p.ClusterID != 2 || p.Active == nil {
		t.Fatalf("the proxy has cluster %d and the active upstream %v, expected one of cluster 2", p.ClusterID, p.Active)
	}
}

// Spares at the addresses 3 and 4 have replaced the members at 0 and 1.
func TestRestoreOnDiscoveredMembersIsFollowed(t *testing.T) {
	for restoredCount, expectedID := range map[int]uint64{1: 1, 3: 2} {
		w := newWorld(t, 5, 1, "")
		p := w.proxies[0]
		for index, e := range p.endpoints {
			e.IsDiscovered = index >= 3
			if index >= 2 {
				e.MemberAddress = e.Address
			}
			w.servers[index].status = batchrpc.Status{}
		}
		for _, s := range w.servers[2 : 2+restoredCount] {
			s.status = batchrpc.Status{Tier: batchrpc.ReplicaTier, AncestorIDs: []uint64{1}}
			s.status.Header.ClusterID = 2
		}
		w.runFor(time.Minute)
		if p.ClusterID != expectedID {
			t.Errorf("after a restore on %d of 3 members, the proxy has cluster %d, expected %d", restoredCount, p.ClusterID, expectedID)
		}
	}
}

func TestStartingHostFollowsRackBesideFrozenOneOnlyIfThatRackHasMoved(t *testing.T) {
	for formerID, expectedID := range map[uint64]uint64{1: 2, 0: 1} {
		w := newWorld(t, 2, 0, "")
		rack := &w.servers[0].status
		*rack = batchrpc.Status{Tier: batchrpc.ReplicaTier + 1, AncestorIDs: []uint64{1}, FormerClusterID: formerID}
		rack.Header.ClusterID = 2
		// Its probes fail, but it accepts connections.
		w.servers[1].isDead = true
		p := &simulatedProxy{world: w}
		p.Router = New(w.now, p, Options{ClusterID: 1, RebalanceInterval: time.Second, ReadStreamCount: 1, Random: w.random})
		p.SetEndpoints([]Endpoint{{Name: "0", Address: "0"}, {Name: "1", Address: "1"}})
		w.proxies = append(w.proxies, p)
		w.runFor(time.Minute)
		if p.ClusterID != expectedID {
			t.Errorf("with FormerClusterID %d, the host has cluster %d, expected %d", formerID, p.ClusterID, expectedID)
		}
	}
}

// startRouter adds a proxy that has an endpoint for each server, and has reached none yet.
func (w *world) startRouter(options Options, standbyIndexes ...int) *simulatedProxy {
	options.RebalanceInterval, options.ReadStreamCount, options.Random = time.Second, 1, w.random
	p := &simulatedProxy{world: w}
	p.Router = New(w.now, p, options)
	var endpoints []Endpoint
	for index := range w.servers {
		name := strconv.Itoa(index)
		endpoints = append(endpoints, Endpoint{Name: name, Address: name, IsStandbySite: slices.Contains(standbyIndexes, index)})
	}
	p.SetEndpoints(endpoints)
	w.proxies = append(w.proxies, p)
	return p
}

func TestStartingHostFollowsItsLastRackWithoutSavedState(t *testing.T) {
	for name, scenario := range map[string]struct {
		upstream                 batchrpc.Status
		configuredID, expectedID uint64
	}{
		"restored":  {batchrpc.Status{Tier: batchrpc.ReplicaTier + 1, AncestorIDs: []uint64{1}}, 0, 2},
		"unrelated": {batchrpc.Status{Tier: batchrpc.ReplicaTier + 1}, 0, 1},
		"replica":   {batchrpc.Status{Tier: batchrpc.ReplicaTier, AncestorIDs: []uint64{1}}, 0, 1},
		"flag":      {batchrpc.Status{Tier: batchrpc.ReplicaTier + 1, AncestorIDs: []uint64{1}}, 1, 1},
	} {
		w := newWorld(t, 2, 0, "")
		scenario.upstream.Header.ClusterID = 2
		w.servers[0].status, w.servers[1].status = scenario.upstream, batchrpc.Status{}
		p := w.startRouter(Options{ClusterID: 1, ConfiguredClusterID: scenario.configuredID})
		if w.runFor(time.Minute); p.ClusterID != scenario.expectedID {
			t.Errorf("%s: the host has cluster %d, expected %d", name, p.ClusterID, scenario.expectedID)
		}
	}
}

// The frozen rack proxy may lead to the host's cluster, and the other one to a copy of it.
func TestKnownIssueStartingHostWaitsForFrozenRackBesideNewOne(t *testing.T) {
	testutil.ExpectFailure(t)
	w := newWorld(t, 2, 0, "")
	w.servers[0].status = batchrpc.Status{Tier: batchrpc.ReplicaTier + 1, AncestorIDs: []uint64{1}}
	w.servers[0].status.Header.ClusterID = 2
	w.servers[1].status, w.servers[1].isDead = batchrpc.Status{}, true
	p := w.startRouter(Options{ClusterID: 1})
	if w.runFor(time.Minute); p.ClusterID != 2 {
		t.Errorf("the host has cluster %d, expected the restored cluster 2", p.ClusterID)
	}
}

// An earlier process has followed the restore of cluster 1 as cluster 2. The first two servers have clusterID.
func TestRestartedProxyLeavesAbandonedRestoreOnlyAsConfigured(t *testing.T) {
	for name, scenario := range map[string]struct {
		clusterID, ancestorID, configuredID, expectedID uint64
		hasSurvivor, isAtStandbySite                    bool
	}{
		"original":           {clusterID: 1, configuredID: 1, expectedID: 1},
		"second restore":     {clusterID: 3, ancestorID: 1, configuredID: 1, expectedID: 3},
		"unrelated":          {clusterID: 3, ancestorID: 4, configuredID: 1, expectedID: 2},
		"no flag":            {clusterID: 1, expectedID: 2},
		"frozen survivor":    {clusterID: 1, configuredID: 1, hasSurvivor: true, expectedID: 2},
		"return of the site": {clusterID: 1, configuredID: 1, isAtStandbySite: true, expectedID: 2},
	} {
		w := newWorld(t, 3, 0, "")
		for _, s := range w.servers[:2] {
			s.status.Header.ClusterID, s.status.AncestorIDs = scenario.clusterID, []uint64{scenario.ancestorID}
		}
		w.servers[2].status, w.servers[2].isDead = batchrpc.Status{}, scenario.hasSurvivor
		p := w.startRouter(Options{
			ClusterID: 2, FormerClusterID: 1, ConfiguredClusterID: scenario.configuredID, IsAtStandbySite: scenario.isAtStandbySite,
		}, 2)
		if w.runFor(time.Minute); p.ClusterID != scenario.expectedID {
			t.Errorf("%s: the proxy has cluster %d, expected %d", name, p.ClusterID, scenario.expectedID)
		}
	}
}
