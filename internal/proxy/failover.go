package proxy

import (
	"context"
	"crypto/tls"
	"math"
	"math/rand/v2"
	"time"

	"quorate/internal/transport/rpc"
)

const (
	// probeInterval + suspicionTimeout + switchDelay bounds the time on a frozen or cut-off replica.
	probeInterval    = 250 * time.Millisecond
	suspicionTimeout = 350 * time.Millisecond
	// switchDelay lets the current replica answer after another one has. When an
	// election ends, all of them answer at about the same time, and no proxy should move.
	switchDelay = 100 * time.Millisecond
	// switchDelay counts only consecutive samples in which the current connection has no backlog: fewer than minBacklogBytes
	// were transferred or are unread. Behind a backlog, a late probe says nothing about the replica.
	sampleInterval  = 10 * time.Millisecond
	minBacklogBytes = 4 << 10
	// maxBacklogWait ends the wait for a replica that passes no barrier but keeps sending, such as a backup.
	maxBacklogWait = 4 * time.Second
	// candidateDelay separates the first two connection attempts. It doubles up to maxCandidateDelay.
	candidateDelay    = 200 * time.Millisecond
	maxCandidateDelay = time.Second
	// candidateTimeout covers a connection attempt and its first probe.
	candidateTimeout = 3 * time.Second
	// keepaliveInterval and keepaliveTimeout end the remaining calls on a former link if its replica freezes.
	keepaliveInterval = 5 * time.Second
	keepaliveTimeout  = 10 * time.Second
	// streamWindowBytes bounds the unread bytes of one upstream stream.
	streamWindowBytes = 1 << 20
)

// addJitter returns a uniformly distributed duration between 0.5 and 1.5 times mean.
func addJitter(mean time.Duration) time.Duration {
	return mean/2 + rand.N(mean)
}

// linkKeeper keeps a link to the most preferred replica that passes read barriers.
// It connects before it disconnects: a link is given up only for one that works.
type linkKeeper struct {
	*Proxy
	current *link
	// candidates receives the result of the search, which cancelSearch ends. Both are nil without a search.
	candidates   chan *link
	cancelSearch context.CancelFunc
	// isSuspect is set from a failed or late probe until a successful one.
	isSuspect bool
}

func (k *linkKeeper) maintainLink(ctx context.Context) {
	defer k.stopSearch()
	defer k.upstream.replaceLink(nil)
	for ctx.Err() == nil {
		k.isSuspect = true
		k.startSearch(ctx, len(k.options.Endpoints))
		for k.current == nil && ctx.Err() == nil {
			k.waitForCandidate(ctx)
		}
		for k.current != nil && ctx.Err() == nil {
			k.monitorLink(ctx)
		}
	}
}

func (k *linkKeeper) waitForCandidate(ctx context.Context) {
	select {
	case candidate := <-k.candidates:
		k.switchLink(candidate, nil)
	case <-time.After(probeInterval):
		if !k.upstream.isAvailable() {
			k.upstream.replaceLink(nil)
		}
	case <-ctx.Done():
	}
}

// monitorLink probes the current link until it has been replaced or has closed.
func (k *linkKeeper) monitorLink(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := k.current
	probeResults := make(chan error, 1)
	probeTimer, suspicionTimer := time.NewTimer(rand.N(probeInterval)), time.NewTimer(math.MaxInt64)
	rebalanceTimer := time.NewTimer(addJitter(k.options.RebalanceInterval))
	for k.current == current {
		select {
		case <-probeTimer.C:
			suspicionTimer.Reset(suspicionTimeout)
			go func() { probeResults <- k.upstream.probeReplica(ctx, current) }()
		case err := <-probeResults:
			suspicionTimer.Stop()
			probeTimer.Reset(probeInterval)
			k.setSuspect(ctx, err != nil)
		case <-suspicionTimer.C:
			k.setSuspect(ctx, true)
		case <-rebalanceTimer.C:
			rebalanceTimer.Reset(addJitter(k.options.RebalanceInterval))
			if !k.isSuspect && current.endpointIndex > 0 {
				k.startSearch(ctx, current.endpointIndex)
			}
		case candidate := <-k.candidates:
			k.considerCandidate(ctx, candidate, probeResults)
		case <-current.conn.Done():
			k.options.Logger.Warn("connection to the replica ended", "endpoint", k.options.Endpoints[current.endpointIndex])
			k.current = nil
		case <-ctx.Done():
			return
		}
	}
}

func (k *linkKeeper) setSuspect(ctx context.Context, isSuspect bool) {
	if isSuspect == k.isSuspect {
		return
	}
	if k.isSuspect = isSuspect; isSuspect {
		k.startSearch(ctx, len(k.options.Endpoints))
	} else {
		k.stopSearch()
	}
}

func (k *linkKeeper) considerCandidate(ctx context.Context, candidate *link, probeResults chan error) {
	if candidate == nil {
		k.stopSearch()
		return
	}
	if !k.isSuspect {
		// The former link stays open until its calls have ended.
		k.switchLink(candidate, nil)
		return
	}
	// Without new calls the backlog ends, also on a cut-off replica that still serves serializable reads.
	k.upstream.pauseCalls()
	if !waitForProbe(ctx, k.current.conn, probeResults) {
		k.switchLink(candidate, k.current)
		return
	}
	probeResults <- nil
	candidate.releaseReference()
	k.upstream.resumeCalls(k.current)
}

// waitForProbe reports whether the pending probe succeeds before conn has been without a backlog for switchDelay.
// It counts samples instead of reading a clock, so time in which this process did not run is not charged to the replica.
func waitForProbe(ctx context.Context, conn *rpc.ClientConn, probeResults <-chan error) bool {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	previousBytes, _ := conn.GetSocketCounters()
	for idleTime, totalTime := time.Duration(0), time.Duration(0); idleTime < switchDelay && totalTime < maxBacklogWait; totalTime += sampleInterval {
		select {
		case err := <-probeResults:
			return err == nil
		case <-ticker.C:
		case <-ctx.Done():
			return false
		}
		transferredBytes, unreadBytes := conn.GetSocketCounters()
		if idleTime += sampleInterval; transferredBytes-previousBytes+unreadBytes >= minBacklogBytes {
			idleTime = 0
		}
		previousBytes = transferredBytes
	}
	return false
}

// switchLink makes next the current link, and ends the calls of failed, which may be nil.
func (k *linkKeeper) switchLink(next, failed *link) {
	k.stopSearch()
	k.options.Logger.Info("using replica", "endpoint", k.options.Endpoints[next.endpointIndex], "preferenceIndex", next.endpointIndex, "previousWasUnresponsive", failed != nil)
	k.current, k.isSuspect = next, false
	k.upstream.replaceLink(next)
	k.connectionCount.Add(1)
	if failed != nil {
		failed.conn.Close()
	}
	k.hub.Post(k.watches.moveSubscriptions)
	k.renewals.moveRenewers()
}

// startSearch looks for a working replica among the first endpointCount endpoints.
// A search for a suspect link does not end without a result; any other tries each endpoint once.
func (k *linkKeeper) startSearch(ctx context.Context, endpointCount int) {
	k.stopSearch()
	var indexes []int
	for index := range endpointCount {
		if k.current == nil || index != k.current.endpointIndex {
			indexes = append(indexes, index)
		}
	}
	if k.isSuspect && k.current != nil {
		// The connection itself may be at fault, so its endpoint is the last resort.
		indexes = append(indexes, k.current.endpointIndex)
	}
	ctx, k.cancelSearch = context.WithCancel(ctx)
	candidates, shouldRepeat := make(chan *link), k.isSuspect
	k.candidates = candidates
	go func() {
		found := k.findReplica(ctx, indexes)
		for backoff := 50 * time.Millisecond; found == nil && shouldRepeat; backoff = min(2*backoff, maxCandidateDelay) {
			select {
			case <-time.After(addJitter(backoff)):
				found = k.findReplica(ctx, indexes)
			case <-ctx.Done():
				return
			}
		}
		deliverLink(ctx, candidates, found)
	}()
}

func (k *linkKeeper) stopSearch() {
	if k.cancelSearch != nil {
		k.cancelSearch()
	}
	k.candidates, k.cancelSearch = nil, nil
}

// deliverLink sends l, which may be nil, or releases it if ctx ends first.
func deliverLink(ctx context.Context, results chan<- *link, l *link) {
	select {
	case results <- l:
	case <-ctx.Done():
		if l != nil {
			l.releaseReference()
		}
	}
}

// findReplica returns a link to the first endpoint that passes a probe, or nil. An
// attempt starts when the previous one has failed or has been pending for a delay.
func (p *Proxy) findReplica(ctx context.Context, indexes []int) *link {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *link)
	for pendingCount, delay := 0, candidateDelay; len(indexes) > 0 || pendingCount > 0; {
		if len(indexes) > 0 {
			index := indexes[0]
			indexes, pendingCount = indexes[1:], pendingCount+1
			go func() { deliverLink(ctx, results, p.connectReplica(ctx, index)) }()
		}
		select {
		case found := <-results:
			if pendingCount--; found != nil {
				return found
			}
		case <-time.After(delay):
			delay = min(2*delay, maxCandidateDelay)
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (p *Proxy) connectReplica(ctx context.Context, endpointIndex int) *link {
	attemptCtx, cancel := context.WithTimeout(ctx, candidateTimeout)
	defer cancel()
	endpoint := p.options.Endpoints[endpointIndex]
	var tlsConfig *tls.Config
	if p.options.BuildTLSConfig != nil {
		tlsConfig = p.options.BuildTLSConfig(endpoint)
	}
	conn, err := rpc.Dial(attemptCtx, endpoint, rpc.ClientOptions{
		TLSConfig:         tlsConfig,
		MaxMessageBytes:   math.MaxInt32,
		StreamWindowBytes: streamWindowBytes,
		KeepaliveInterval: keepaliveInterval,
		KeepaliveTimeout:  keepaliveTimeout,
		HasReadPriority:   true,
	})
	if err == nil {
		l := &link{conn: conn, endpointIndex: endpointIndex}
		l.referenceCount.Store(1)
		if err = p.upstream.probeReplica(attemptCtx, l); err == nil {
			return l
		}
		l.releaseReference()
	}
	if ctx.Err() == nil && !p.upstream.isAvailable() {
		p.options.Logger.Warn("replica is not available", "endpoint", endpoint, "error", err)
	}
	return nil
}
