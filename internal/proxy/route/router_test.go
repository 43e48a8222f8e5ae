package route

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/transport/batchrpc"
)

const (
	tick      = time.Millisecond
	roundTrip = 5 * time.Millisecond
	// Each proxy sends a read every readInterval.
	readInterval = 10 * time.Millisecond
)

type server struct {
	status batchrpc.Status
	// getResponseTime returns when a request that is sent at now is answered.
	getResponseTime func(now time.Duration) time.Duration
	isDead          bool
}

type event struct {
	time time.Duration
	run  func()
}

// world is a fleet of proxies and their upstreams on a simulated clock.
type world struct {
	t       *testing.T
	now     time.Duration
	random  *rand.Rand
	servers []*server
	proxies []*simulatedProxy
	// extraReadCount prompt reads accompany each simulated one.
	extraReadCount uint64
}

type simulatedProxy struct {
	*Router
	world  *world
	events []event
	// responseTime is that of the latest read. A connection delivers in order.
	nextTime, responseTime time.Duration
	counts                 Traffic
	// moves holds the reason for each change of the active upstream after the first.
	moves      []string
	probeCount int
}

func addRoundTrip(now time.Duration) time.Duration { return now + roundTrip }

func newWorld(t *testing.T, serverCount, proxyCount int, zone string) *world {
	w := &world{t: t, now: time.Hour, random: rand.New(rand.NewPCG(1, 2))}
	var endpoints []Endpoint
	for index := range serverCount {
		s := &server{status: batchrpc.Status{Tier: batchrpc.ReplicaTier, Zone: fmt.Sprint(index)}, getResponseTime: addRoundTrip}
		s.status.Header.ClusterID = 1
		w.servers, endpoints = append(w.servers, s), append(endpoints, Endpoint{Name: fmt.Sprint(index), Address: fmt.Sprint(index)})
	}
	for range proxyCount {
		p := &simulatedProxy{world: w}
		p.Router = New(w.now, p, Options{Zone: zone, RebalanceInterval: 10 * time.Second, ReadStreamCount: 1, Random: w.random})
		p.SetEndpoints(endpoints)
		w.proxies = append(w.proxies, p)
	}
	w.runFor(2 * time.Second)
	return w
}

func (w *world) findServer(u *Upstream) *server {
	if u == nil {
		return nil
	}
	return w.servers[u.Address[0]-'0']
}

func (w *world) countProxies(s *server) (count int) {
	for _, p := range w.proxies {
		if w.findServer(p.Active) == s {
			count++
		}
	}
	return count
}

func (p *simulatedProxy) Connect(u *Upstream) { p.Probe(u) }

func (*simulatedProxy) Disconnect(*Upstream, bool) {}

func (p *simulatedProxy) Probe(u *Upstream) {
	w, s, startTime := p.world, p.world.findServer(u), p.world.now
	p.probeCount++
	p.events = append(p.events, event{s.getResponseTime(w.now), func() {
		status, err := s.status, error(nil)
		if status.Load = int64(400 * w.countProxies(s)); s.isDead {
			err = errors.New("connection refused")
		}
		_ = p.HandleProbe(w.now, u, &status, w.now-startTime, err)
	}})
}

// sendRead reports a late read as a Channel does.
func (p *simulatedProxy) sendRead() {
	w, active := p.world, p.Active
	p.counts.ReadCount += 1 + w.extraReadCount
	if p.responseTime = max(p.responseTime, w.findServer(active).getResponseTime(w.now)); p.responseTime > w.now+p.LateThreshold {
		p.events = append(p.events, event{w.now + p.LateThreshold, func() {
			if p.Active == active {
				p.counts.LateReadCount++
				p.counts.AreReadsStalled = true
			}
		}}, event{p.responseTime, func() { p.counts.AreReadsStalled = false }})
	}
}

func (w *world) runFor(duration time.Duration) {
	for endTime := w.now + duration; w.now < endTime; w.now += tick {
		for _, p := range w.proxies {
			if p.Active != nil && w.now%readInterval == 0 {
				p.sendRead()
			}
			p.events = slices.DeleteFunc(p.events, func(e event) bool {
				if e.time <= w.now {
					e.run()
					p.nextTime = w.now
				}
				return e.time <= w.now
			})
			if previous := p.Active; p.nextTime <= w.now {
				if p.nextTime = p.Step(w.now, p.counts); previous != nil && p.Active != previous {
					p.moves, p.responseTime, p.counts.AreReadsStalled = append(p.moves, p.Reason), 0, false
				}
			}
		}
	}
}

func (w *world) takeMoves() (moves []string) {
	for _, p := range w.proxies {
		moves, p.moves = append(moves, p.moves...), nil
	}
	return moves
}

func (w *world) requireProxyCount(state string, s *server, minCount, maxCount int) {
	w.t.Helper()
	if count := w.countProxies(s); count < minCount || count > maxCount {
		w.t.Fatalf("%s, server %s has %d proxies, expected %d to %d", state, s.status.Zone, count, minCount, maxCount)
	}
}

func TestProxiesLeaveSlowUpstreamAndReturn(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for name, fault := range map[string]struct {
		getResponseTime func(now time.Duration) time.Duration
		timeout         time.Duration
	}{
		"frozen": {func(now time.Duration) time.Duration { return now + 3*time.Second }, 100 * time.Millisecond},
		"delay":  {func(now time.Duration) time.Duration { return now + roundTrip + 50*time.Millisecond }, time.Second},
		"loss": {func(now time.Duration) time.Duration {
			return now + roundTrip + 200*time.Millisecond*time.Duration(random.Float64()+0.03)
		}, 3 * time.Second},
		"duty cycle": {func(now time.Duration) time.Duration {
			return max(now, now.Truncate(200*time.Millisecond)+150*time.Millisecond) + roundTrip
		}, time.Second},
	} {
		for _, hasDeadServer := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",hasDeadServer=", hasDeadServer), func(t *testing.T) {
				w := newWorld(t, 4, 12, "")
				slow := w.servers[0]
				w.servers[1].isDead = hasDeadServer
				w.runFor(time.Minute)
				w.requireProxyCount("before the fault", slow, 2, 5)
				slow.getResponseTime = fault.getResponseTime
				w.runFor(fault.timeout)
				w.requireProxyCount("after the fault's start", slow, 0, 0)
				proxySeconds := 0
				for range 30 {
					w.runFor(time.Second)
					proxySeconds += w.countProxies(slow)
				}
				if proxySeconds > 10 {
					t.Errorf("the proxies spent %d of 360 s on the slow upstream, expected at most 10", proxySeconds)
				}
				slow.getResponseTime = addRoundTrip
				w.runFor(90 * time.Second)
				w.requireProxyCount("after the fault", slow, 2, 5)
			})
		}
	}
}

// announceLeader makes the second of four servers the leader.
func (w *world) announceLeader() {
	for _, s := range w.servers {
		s.status.LeaderAddress, s.status.MemberAddresses = "1", []string{"0", "1", "2", "3"}
	}
}

func TestStandbyOfBusyProxyIsAFollower(t *testing.T) {
	w := newWorld(t, 4, 12, "")
	w.announceLeader()
	w.runFor(time.Minute)
	for range 50 {
		for _, p := range w.proxies {
			p.counts.ReadCount += busyReadRate
		}
		w.runFor(100 * time.Millisecond)
	}
	for _, p := range w.proxies {
		if p.Standby == nil || p.Standby == p.Writes {
			t.Errorf("the proxy on %s has no follower as its standby", p.Active.Name)
		}
	}
}

func TestCommonDelayMovesNoProxy(t *testing.T) {
	w := newWorld(t, 3, 9, "")
	w.runFor(2 * time.Minute)
	w.takeMoves()
	setResponseTimes := func(getResponseTime func(time.Duration) time.Duration) {
		for _, s := range w.servers {
			s.getResponseTime = getResponseTime
		}
	}
	requireNoMove := func(cause string) {
		if w.runFor(10 * time.Second); len(w.takeMoves()) > 0 || w.proxies[0].Outage > 0 {
			t.Errorf("%s moved a proxy, or left an outage of %v", cause, w.proxies[0].Outage)
		}
	}
	electionEndTime := w.now + 1300*time.Millisecond
	setResponseTimes(func(now time.Duration) time.Duration {
		return max(now, electionEndTime) + roundTrip + time.Duration(w.random.IntN(3))*time.Millisecond
	})
	requireNoMove("an election")
	w.now += 6 * time.Second
	if w.runFor(tick); w.proxies[0].Outage > maxStepInterval {
		t.Errorf("the proxy counted %v of its own pause as an outage", w.proxies[0].Outage)
	}
	requireNoMove("a pause of the proxies")
	previousCount := w.proxies[0].probeCount
	setResponseTimes(func(now time.Duration) time.Duration {
		return now + time.Duration(100+w.random.IntN(50))*time.Millisecond
	})
	requireNoMove("an overload")
	if count := w.proxies[0].probeCount - previousCount; count > 100 {
		t.Errorf("a proxy sent %d probes in 10 s of overload, expected at most 100", count)
	}
}

func TestFirstAnswerAfterElectionReleasesWritesOfSilentLeader(t *testing.T) {
	w := newWorld(t, 3, 4, "")
	setLeader := func(address string) {
		for _, s := range w.servers {
			s.status.MemberAddresses, s.status.LeaderAddress = []string{"0", "1", "2"}, address
			s.status.Header.Term++
		}
	}
	setLeader("0")
	w.runFor(5 * time.Second)
	const electionDuration = 220 * time.Millisecond
	electionEndTime := w.now + electionDuration
	for _, s := range w.servers {
		s.getResponseTime = func(now time.Duration) time.Duration { return max(now, electionEndTime) + roundTrip }
	}
	w.servers[0].getResponseTime = func(now time.Duration) time.Duration { return now + time.Hour }
	var formerLeaders []*Upstream
	for _, p := range w.proxies {
		formerLeaders, p.counts.AreWritesStalled, p.nextTime = append(formerLeaders, p.Writes), true, w.now
	}
	w.runFor(electionDuration)
	setLeader("1")
	w.runFor(roundTrip + tick)
	for index, u := range formerLeaders {
		if u.Address != "0" || !u.IsStalled {
			t.Errorf("proxy %d wrote to server %s, whose IsStalled is %t; expected server 0 and true", index, u.Address, u.IsStalled)
		}
	}
}

func TestProxiesPreferTheirZone(t *testing.T) {
	w := newWorld(t, 3, 9, "2")
	w.runFor(10 * time.Second)
	w.requireProxyCount("while it is healthy", w.servers[2], 9, 9)
	w.servers[2].getResponseTime = func(now time.Duration) time.Duration { return now + 55*time.Millisecond }
	w.runFor(time.Minute)
	w.requireProxyCount("while it is slow", w.servers[2], 0, 0)
}

func TestClusterChangesOnlyWithMostEndpointsAndWithoutTheFormer(t *testing.T) {
	w := newWorld(t, 5, 1, "")
	requireCluster := func(state string, expectedID uint64) {
		t.Helper()
		if w.runFor(time.Minute); w.proxies[0].ClusterID != expectedID {
			t.Fatalf("%s, the proxy uses cluster %d, expected %d", state, w.proxies[0].ClusterID, expectedID)
		}
	}
	for _, s := range w.servers[:3] {
		s.status.Header.ClusterID = 2
		s.status.AncestorIDs = []uint64{1}
	}
	requireCluster("while the first cluster answers", 1)
	for _, s := range w.servers[2:] {
		s.isDead = true
	}
	requireCluster("while the second has a minority of the endpoints", 1)
	w.servers[2].isDead = false
	requireCluster("once it has a majority", 2)
}

func TestBusyProxySurvivesLossOfAllUpstreams(t *testing.T) {
	w := newWorld(t, 1, 1, "")
	p := w.proxies[0]
	w.servers[0].isDead = true
	p.HandleClose(w.now, p.Active)
	p.counts.ReadCount += 10 * busyReadRate
	w.runFor(time.Second)
	w.servers[0].isDead = false
	w.runFor(2 * time.Second)
	w.requireProxyCount("after its return", w.servers[0], 1, 1)
}

func TestOnlyAFormerlyFastUpstreamGetsAFurtherConnectionEarly(t *testing.T) {
	for latency, expectsDuplicate := range map[time.Duration]bool{roundTrip: true, 200 * time.Millisecond: false} {
		w := newWorld(t, 1, 1, "")
		w.servers[0].getResponseTime = func(now time.Duration) time.Duration { return now + latency }
		w.runFor(10 * time.Second)
		w.servers[0].getResponseTime = func(now time.Duration) time.Duration { return now + time.Minute }
		if w.runFor(2500 * time.Millisecond); (len(w.proxies[0].GetUpstreams()) > 1) != expectsDuplicate {
			t.Errorf("%d connections 2.5 s after a latency of %v", len(w.proxies[0].GetUpstreams()), latency)
		}
		if w.runFor(2500 * time.Millisecond); len(w.proxies[0].GetUpstreams()) != 2 {
			t.Errorf("%d connections after 5 s of silence, expected 2", len(w.proxies[0].GetUpstreams()))
		}
	}
}

func TestThrottledProxyKeepsItsUpstream(t *testing.T) {
	w := newWorld(t, 3, 1, "")
	w.takeMoves()
	for range 100 {
		w.now += 80 * time.Millisecond
		w.proxies[0].counts.LateReadCount++
		w.runFor(20 * time.Millisecond)
	}
	if moves := w.takeMoves(); len(moves) > 0 {
		t.Errorf("moves are %v, expected none", moves)
	}
}
