package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials"

	"quorate/internal/kv/outcome"
)

// journal/client-failover.md has the measurements behind these values.
const (
	// A request or a probe is late after searchDelay, which is latencyFactor times the latency of the
	// better link of the last comparison, within these bounds. So a slow cluster causes few probes.
	minSearchDelay = 30 * time.Millisecond
	maxSearchDelay = 250 * time.Millisecond
	latencyFactor  = 4
	// searchDelayLifetime is the time after a comparison at which searchDelay returns to its minimum.
	searchDelayLifetime = 5 * time.Second
	// A spare wins a round of probes if the current link needs over twice its latency plus latencyMargin.
	// One round proves nothing, because the replicas resume one after another after an election.
	latencyMargin     = 10 * time.Millisecond
	winningRoundCount = 3
	// probeTimeout outlasts an election. A spare that exceeds it is closed, so the next one can reach another server of its endpoint.
	probeTimeout = 2 * time.Second
	// connectTimeout is probeTimeout for the first probe of a link, which includes the handshakes.
	connectTimeout = 5 * time.Second
	// silenceTimeout without an answer to a probe ends the requests on a link that the client has left.
	silenceTimeout = 500 * time.Millisecond
	// minSpareCount makes it likely that one spare reaches a working server behind a load balancer.
	minSpareCount = 4
)

// selector chooses the link that carries the requests. It treats a dead, a frozen and a slow
// server alike: a late request starts a search, which moves to a link that is clearly faster.
type selector struct {
	current     atomic.Pointer[link]
	searchDelay atomic.Int64
	// lastErr is why the latest probe of a spare failed.
	lastErr          atomic.Pointer[error]
	searchRequests   chan struct{}
	buildCredentials func() credentials.TransportCredentials
	// spares belongs to the goroutine of runSearches, and starts with the one that was probed least recently.
	spares []*spare
}

// spare is a position for an alternative link to one endpoint.
type spare struct {
	address string
	// link is nil or open.
	link *link
	// reply receives the result of the outstanding probe, which can outlast its search. It is nil without one.
	reply chan probeReply
}

type probeReply struct {
	spare *spare
	link  *link
	err   error
}

func startSelector(ctx context.Context, addresses []string, buildCredentials func() credentials.TransportCredentials) *selector {
	s := &selector{searchRequests: make(chan struct{}, 1), buildCredentials: buildCredentials}
	// A Unix socket has one server.
	for order := rand.Perm(len(addresses)); len(s.spares) == 0 || len(s.spares) < minSpareCount && !slices.ContainsFunc(addresses, isUnixSocket); {
		for _, index := range order {
			s.spares = append(s.spares, &spare{address: addresses[index]})
		}
	}
	unconnected := &link{}
	unconnected.isBroken.Store(true)
	s.publishLink(unconnected, newCluster(ctx))
	s.searchDelay.Store(int64(minSearchDelay))
	go s.runSearches(ctx)
	return s
}

func newCluster(ctx context.Context) *cluster {
	c := &cluster{}
	c.ctx, c.cancel = context.WithCancelCause(c.bindContext(ctx))
	return c
}

func (s *selector) publishLink(l *link, c *cluster) {
	c.acceptID(l.clusterID)
	l.cluster = c
	l.ctx, l.cancel = context.WithCancel(c.ctx)
	s.lastErr.Store(new(errors.New("no endpoint has answered")))
	s.current.Store(l)
}

func (s *selector) getSearchDelay() time.Duration { return time.Duration(s.searchDelay.Load()) }

func (s *selector) requestSearch() {
	select {
	case s.searchRequests <- struct{}{}:
	default:
	}
}

// searchWhileWaiting requests a search at every searchDelay until the returned function is called.
func (s *selector) searchWhileWaiting(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(s.getSearchDelay(), func() {
		for isWaiting := true; isWaiting; isWaiting = sleepUnlessDone(ctx, s.getSearchDelay()) {
			s.requestSearch()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (s *selector) runSearches(ctx context.Context) {
	delayReset := time.AfterFunc(searchDelayLifetime, func() { s.searchDelay.Store(int64(minSearchDelay)) })
	defer delayReset.Stop()
	defer s.closeSpares()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.searchRequests:
		}
		current := s.current.Load()
		if len(s.spares) == 1 && !current.isBroken.Load() {
			continue
		}
		best, needsComparison := s.findAnsweringSpare(ctx, current)
		if needsComparison {
			isFaster, latency := compareLinks(ctx, current, best.link)
			s.searchDelay.Store(int64(min(max(latencyFactor*latency, minSearchDelay), maxSearchDelay)))
			if delayReset.Reset(searchDelayLifetime); !isFaster {
				best = nil
			}
		}
		if best != nil {
			s.moveToSpare(ctx, best)
		}
		sleepUnlessDone(ctx, minSearchDelay)
	}
}

func (s *selector) moveToSpare(ctx context.Context, target *spare) {
	previous, next := s.current.Load(), target.link
	target.link = nil
	nextCluster := previous.cluster
	if !nextCluster.acceptID(next.clusterID) {
		// The locks of the former cluster end before any request can reach the new one.
		previous.cluster.cancel(ErrClusterChanged)
		nextCluster = newCluster(ctx)
	}
	s.publishLink(next, nextCluster)
	context.AfterFunc(next.ctx, func() { next.drainAndClose(ctx) })
	previous.cancel()
}

// findAnsweringSpare probes current and, if that fails or is late, one more spare at every maxSearchDelay or failure.
// It returns the first spare that answers for the client's cluster, or nil. It returns one of another cluster only if the
// client's own has not answered and the other has a majority of the spares, as after a restore at the same addresses.
func (s *selector) findAnsweringSpare(clientCtx context.Context, current *link) (best *spare, needsComparison bool) {
	ctx, cancel := context.WithTimeout(clientCtx, probeTimeout)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel()
	replies := make(chan probeReply, len(s.spares)+1)
	probes.Go(func() { replies <- probeReply{err: current.sendProbe(ctx, probeTimeout)} })
	nextProbeTimer := time.NewTimer(s.getSearchDelay())
	defer nextProbeTimer.Stop()
	hasCurrentAnswered, hasCurrentFailed, spareCounts := false, false, map[uint64]int{}
	for startedCount, replyCount := 0, 0; replyCount <= len(s.spares) && ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-nextProbeTimer.C:
			if next := s.spares[0]; startedCount < len(s.spares) {
				startedCount++
				s.spares = append(s.spares[1:], next)
				probes.Go(func() { replies <- s.probeSpare(clientCtx, ctx, next) })
				nextProbeTimer.Reset(maxSearchDelay)
			}
		case reply := <-replies:
			switch replyCount++; {
			case reply.spare == nil && (reply.err == nil && startedCount == 0 || outcome.IsOverload(reply.err)):
				// The clients of an overloaded server would only overload the next one.
				return nil, false
			case reply.spare == nil && reply.err == nil:
				if hasCurrentAnswered = true; replyCount <= startedCount {
					continue
				}
			case reply.spare == nil:
				hasCurrentFailed = true
			case reply.err != nil:
				s.lastErr.Store(&reply.err)
			case current.cluster.acceptID(reply.link.clusterID):
				return reply.spare, !hasCurrentFailed
			default:
				s.lastErr.Store(new(current.cluster.newMismatchError(reply.link.address, reply.link.clusterID)))
				if spareCounts[reply.link.clusterID]++; spareCounts[reply.link.clusterID] > len(s.spares)/2 {
					best = reply.spare
				}
			}
			nextProbeTimer.Reset(0)
		}
	}
	if hasCurrentAnswered {
		return nil, false
	}
	return best, false
}

// probeSpare leaves the probe running if searchCtx ends first, so that a short search does not waste a handshake.
func (s *selector) probeSpare(clientCtx, searchCtx context.Context, target *spare) probeReply {
	if len(target.reply) > 0 {
		target.link, target.reply = (<-target.reply).link, nil
	}
	if target.reply == nil {
		l, reply := target.link, make(chan probeReply, 1)
		target.link, target.reply = nil, reply
		go func() {
			l, err := s.probeOrOpenLink(clientCtx, l, target.address)
			reply <- probeReply{spare: target, link: l, err: err}
		}()
	}
	select {
	case reply := <-target.reply:
		target.link, target.reply = reply.link, nil
		return reply
	case <-searchCtx.Done():
		return probeReply{spare: target, err: *s.lastErr.Load()}
	}
}

// probeOrOpenLink probes l, or a new link if l is nil or broken. It returns the link unless it has closed it.
func (s *selector) probeOrOpenLink(ctx context.Context, l *link, address string) (_ *link, err error) {
	isNew, timeout := l == nil, probeTimeout
	if isNew {
		if l, err = newLink(address, s.buildCredentials()); err != nil {
			return nil, err
		}
		timeout = connectTimeout
	}
	if err = l.sendProbe(ctx, timeout); err == nil || outcome.IsOverload(err) {
		return l, err
	}
	if l.channel.Close(); l.isBroken.Load() && !isNew {
		return s.probeOrOpenLink(ctx, nil, address)
	}
	return nil, err
}

func (s *selector) closeSpares() {
	for _, target := range s.spares {
		if target.reply != nil {
			target.link = (<-target.reply).link
		}
		if target.link != nil {
			target.link.channel.Close()
		}
	}
}

// compareLinks reports whether candidate wins every round, and the lower latency of the last round.
func compareLinks(ctx context.Context, current, candidate *link) (isFaster bool, latency time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for range winningRoundCount {
		startTime := readClock()
		roundCtx, endRound := context.WithCancel(ctx)
		go func() {
			if current.sendProbe(ctx, probeTimeout) != nil {
				<-ctx.Done()
			}
			endRound()
		}()
		err := candidate.sendProbe(roundCtx, probeTimeout)
		if latency = readClock() - startTime; err != nil || !sleepUnlessDone(roundCtx, latency+latencyMargin) {
			return false, latency
		}
	}
	return true, latency
}

// sendProbe returns nil if the server answers a call that needs a read barrier. An auth error follows the barrier, so the
// probe needs no token. AuthStatus also gives the cluster ID without one, but costs a proxy and etcd more than a read.
func (l *link) sendProbe(ctx context.Context, timeout time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	switch {
	case l.isBroken.Load():
		err = newRefusalError("the connection has ended")
	case l.isIdentified:
		_, err = etcdserverpb.NewKVClient(l).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte{0}, CountOnly: true})
	default:
		var response *etcdserverpb.AuthStatusResponse
		response, err = etcdserverpb.NewAuthClient(l).AuthStatus(ctx, &etcdserverpb.AuthStatusRequest{})
		l.clusterID, l.isIdentified = response.GetHeader().GetClusterId(), isDefinite(err)
	}
	if isDefinite(err) {
		return nil
	}
	return err
}

// drainAndClose lets the requests on a link that the client has left finish, because a write that is canceled has an
// unknown outcome. It gives up on a silent server. One that shuts down accepts no probe, and gRPC's pings bound that wait.
func (l *link) drainAndClose(ctx context.Context) {
	defer l.channel.Close()
	for isWorking := true; isWorking && l.callCount.Load() > 0; {
		err := l.sendProbe(ctx, silenceTimeout)
		isWorking = outcome.Classify(err) != outcome.Unknown && sleepUnlessDone(ctx, maxSearchDelay)
	}
}
