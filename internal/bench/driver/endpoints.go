package driver

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/platform/clock"
)

const (
	probeInterval = 100 * time.Millisecond
	// minActiveIntervalCount is in how many probe intervals other endpoints must answer during a
	// silence. It gives every live endpoint time to learn of a new leader.
	minActiveIntervalCount = 5
	// maxProbedEndpoints keeps the probes' load negligible. Longer lists are per-host proxies.
	maxProbedEndpoints = 16
)

// endpointSet tracks which endpoints are frozen: silent for the failover timeout while another answers.
type endpointSet struct {
	endpoints   []*endpoint
	startProbes sync.Once
}

type endpoint struct {
	address string
	// hasAnswered is set by each probe that succeeds or is refused, and cleared every probeInterval.
	hasAnswered atomic.Bool

	mutex    sync.Mutex
	isFrozen bool
	// frozenSignal is closed when the endpoint is found frozen, and replaced when it answers again.
	frozenSignal chan struct{}
}

func newEndpointSet(addresses []string) *endpointSet {
	set := &endpointSet{}
	for _, address := range addresses {
		set.endpoints = append(set.endpoints, &endpoint{address: address, frozenSignal: make(chan struct{})})
	}
	return set
}

func (s *endpointSet) getInitial(hostIndex int) *endpoint {
	initial := s.endpoints[hostIndex%len(s.endpoints)]
	if initial.getIsFrozen() {
		return s.selectOtherEndpoint(initial)
	}
	return initial
}

// getResponsiveAddresses returns at least one address, and at most maxProbedEndpoints.
func (s *endpointSet) getResponsiveAddresses() (addresses []string) {
	for _, candidate := range s.endpoints[:min(len(s.endpoints), maxProbedEndpoints)] {
		if !candidate.getIsFrozen() {
			addresses = append(addresses, candidate.address)
		}
	}
	if len(addresses) == 0 {
		return []string{s.endpoints[0].address}
	}
	return addresses
}

// selectOtherEndpoint returns a random endpoint that is not frozen, and current only if there is no other.
func (s *endpointSet) selectOtherEndpoint(current *endpoint) *endpoint {
	for _, index := range rand.Perm(len(s.endpoints)) {
		if candidate := s.endpoints[index]; candidate != current && !candidate.getIsFrozen() {
			return candidate
		}
	}
	return current
}

func (e *endpoint) getIsFrozen() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isFrozen
}

func (e *endpoint) getFrozenSignal() <-chan struct{} {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.frozenSignal
}

func (e *endpoint) setFrozen(isFrozen bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if isFrozen && !e.isFrozen {
		close(e.frozenSignal)
	} else if !isFrozen && e.isFrozen {
		e.frozenSignal = make(chan struct{})
	}
	e.isFrozen = isFrozen
}

// startProbes starts, once, a linearizable read of each endpoint every probeInterval.
func (r *Run) startProbes() {
	set := r.endpoints
	set.startProbes.Do(func() {
		if r.Options.FailoverTimeout <= 0 || r.Options.HasHostProxies() || len(set.endpoints) < 2 || len(set.endpoints) > maxProbedEndpoints {
			return
		}
		for _, target := range set.endpoints {
			r.goroutines.Go(func() { r.probeEndpoint(target) })
		}
		r.goroutines.Go(r.detectFrozenEndpoints)
	})
}

func (r *Run) probeEndpoint(target *endpoint) {
	dialer := r.getDialer(r.Options.FirstHost)
	client, err := NewStockClient([]string{target.address}, dialer.tlsConfig)
	if err != nil {
		r.Findings.ReportError(err)
		return
	}
	defer client.Close()
	kv := etcdserverpb.NewKVClient(client.ActiveConnection())
	// Probes overlap, because etcd may never answer one that it received during an election.
	var probes sync.WaitGroup
	defer probes.Wait()
	for clock.SleepUnlessDone(r.ctx, probeInterval) {
		probes.Go(func() {
			ctx, cancel := context.WithTimeout(dialer.attachToken(r.ctx), attemptTimeout)
			defer cancel()
			// An overloaded endpoint is not frozen, and its hosts would overload the next one.
			if _, err := kv.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(ProbeKey)}); err == nil || IsRefusal(err) {
				target.hasAnswered.Store(true)
			}
		})
	}
}

func (r *Run) detectFrozenEndpoints() {
	// activeIntervalCount counts the intervals in which any endpoint answered.
	activeIntervalCount := 0
	// lastAnswers[i] holds the time and activeIntervalCount of endpoint i's last answer.
	type answer struct {
		time                time.Duration
		activeIntervalCount int
	}
	lastAnswers := slices.Repeat([]answer{{time: clock.ReadMonotonic()}}, len(r.endpoints.endpoints))
	for clock.SleepUnlessDone(r.ctx, probeInterval) {
		current := answer{clock.ReadMonotonic(), activeIntervalCount}
		for index, target := range r.endpoints.endpoints {
			last := &lastAnswers[index]
			if target.hasAnswered.Swap(false) {
				*last, activeIntervalCount = current, current.activeIntervalCount+1
				target.setFrozen(false)
			} else if current.time-last.time > r.Options.FailoverTimeout && activeIntervalCount-last.activeIntervalCount > minActiveIntervalCount {
				target.setFrozen(true)
			}
		}
	}
}
