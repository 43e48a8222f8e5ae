package driver

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/clock"
)

const (
	probeInterval = 100 * time.Millisecond
	// minRivalSuccesses is how many probes another endpoint must answer during a silence. When
	// a new leader is elected, every live endpoint answers before any has answered this many.
	minRivalSuccesses = 5
	// maxProbedEndpoints keeps the probes' load negligible. Longer lists are per-host proxies.
	maxProbedEndpoints = 16
)

// endpointSet tracks which endpoints are frozen: silent for the failover timeout while another answers.
type endpointSet struct {
	endpoints   []*endpoint
	startProbes sync.Once
}

type endpoint struct {
	address      string
	successCount atomic.Int64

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

func (s *endpointSet) getInitial(clientIndex int) *endpoint {
	initial := s.endpoints[clientIndex%len(s.endpoints)]
	if initial.getIsFrozen() {
		return s.pickOther(initial)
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

// pickOther returns a random endpoint that is not frozen, and current only if there is no other.
func (s *endpointSet) pickOther(current *endpoint) *endpoint {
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
		if r.Options.FailoverTimeout <= 0 || len(set.endpoints) < 2 || len(set.endpoints) > maxProbedEndpoints {
			return
		}
		for _, target := range set.endpoints {
			r.goroutines.Go(func() { r.probeEndpoint(target) })
		}
		r.goroutines.Go(r.detectFrozenEndpoints)
	})
}

func (r *Run) probeEndpoint(target *endpoint) {
	client, err := newStockClient(&r.Options, []string{target.address})
	if err != nil {
		r.Findings.ReportError(err)
		return
	}
	defer client.Close()
	kv := etcdserverpb.NewKVClient(client.ActiveConnection())
	for Sleep(r.ctx, probeInterval) {
		ctx, cancel := context.WithTimeout(r.dialer.attachToken(r.ctx), attemptTimeout)
		if _, err := kv.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(KeyPrefix + "probe")}); err == nil {
			target.successCount.Add(1)
		}
		cancel()
	}
}

func (r *Run) detectFrozenEndpoints() {
	endpoints := r.endpoints.endpoints
	// silences[i] holds the time and all success counts when endpoint i was last seen to answer.
	type silence struct {
		startTime     time.Duration
		successCounts []int64
	}
	silences := make([]silence, len(endpoints))
	for Sleep(r.ctx, probeInterval) {
		current := silence{startTime: clock.ReadMonotonic()}
		for _, target := range endpoints {
			current.successCounts = append(current.successCounts, target.successCount.Load())
		}
		for index, target := range endpoints {
			previous := silences[index]
			if previous.successCounts == nil || current.successCounts[index] > previous.successCounts[index] {
				silences[index] = current
				target.setFrozen(false)
				continue
			}
			for rival, count := range current.successCounts {
				if count-previous.successCounts[rival] >= minRivalSuccesses && current.startTime-previous.startTime > r.Options.FailoverTimeout {
					target.setFrozen(true)
				}
			}
		}
	}
}
