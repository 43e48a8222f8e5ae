package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"

	"quorate/internal/kv/outcome"
)

// journal/client-failover.md has the measurements behind these values.
const (
	// A probe is late after searchDelay. Each late one doubles that, to at least spareInterval, and it halves in every searchDelayHalfLife.
	// All probes of an overloaded cluster are late, and the handshakes of further spares would use up its capacity.
	minSearchDelay      = 30 * time.Millisecond
	spareInterval       = 500 * time.Millisecond
	maxSearchDelay      = 2 * time.Second
	searchDelayHalfLife = 2 * time.Second
	// A spare wins a round of probes if the current link needs over twice its latency plus latencyMargin.
	// One round proves nothing, because the replicas resume one after another after an election.
	latencyMargin     = 10 * time.Millisecond
	winningRoundCount = 3
	// A spare whose probe fails or exceeds probeTimeout is closed if the budget allows it, so that the next one can reach
	// another server of its endpoint.
	probeTimeout = 5 * time.Second
	// silenceTimeout, or a longer searchDelay, without an answer to a probe ends the requests on a link that the client has left.
	silenceTimeout = 500 * time.Millisecond
	// A spare is connected in advance, at a random time within maxWarmUpDelay. Only a failed or silent link
	// justifies a handshake at once: when a cluster slows down, all its clients notice that at the same moment.
	maxWarmUpDelay = 10 * time.Second
	// maxUnloadedLatency is the latency of a probe above which a server gets no connection in advance.
	maxUnloadedLatency = 100 * time.Millisecond
	// rotationInterval is how long one spare is used for comparisons, in case it is as slow as the current link.
	rotationInterval = 20 * time.Second
	// minSpareCount makes it likely that one spare reaches a working server behind a load balancer.
	minSpareCount = 4
)

var errProbeLate = errors.New("no probe was answered in time")

// selector chooses the link that carries the requests. It treats a dead, a frozen and a slow
// server alike: a late request starts a search, which moves to a link that is clearly faster.
type selector struct {
	current     atomic.Pointer[link]
	searchDelay atomic.Int64
	// lastErr is why the latest probe of a spare failed.
	lastErr          atomic.Pointer[error]
	searchRequests   chan struct{}
	buildCredentials func() credentials.TransportCredentials
	members          memberTracker
	// endpointSpareCount counts the spares that are not learned.
	endpointSpareCount int
	budget             connectionBudget
	// capacityCheckTime is the readClock time before which checkSpareCapacity sends no probe.
	capacityCheckTime atomic.Int64
	// spares belongs to the goroutine of runSearches, which probes them in this order.
	spares []*spare
}

// spare is a position for an alternative link to one endpoint.
type spare struct {
	address string
	// isLearned means that address is no endpoint. Such a spare has no vote on following a restored cluster.
	isLearned bool
	// link is nil or open.
	link *link
	// reply receives the result of the outstanding probe, which can outlast its search. It is nil without one.
	reply chan probeReply
}

func (s *spare) isWarm() bool { return s.link != nil || s.reply != nil }

type probeReply struct {
	spare *spare
	link  *link
	err   error
}

// needsBudget reports whether the probe was late or refused on an open connection. The whole cluster may then be slow.
func (r probeReply) needsBudget(current *link) bool {
	switch {
	case errors.Is(r.err, errProbeLate):
		return true
	case r.spare == nil:
		return !current.isBroken.Load()
	default:
		return r.err != nil && r.link != nil
	}
}

func startSelector(ctx context.Context, addresses []string, buildCredentials func() credentials.TransportCredentials) *selector {
	s := &selector{searchRequests: make(chan struct{}, 1), buildCredentials: buildCredentials}
	s.members.endpoints = addresses
	// A Unix socket has one server.
	for order := rand.Perm(len(addresses)); len(s.spares) == 0 || len(s.spares) < minSpareCount && !slices.ContainsFunc(addresses, isUnixSocket); {
		for _, index := range order {
			s.spares = append(s.spares, &spare{address: addresses[index]})
		}
	}
	s.endpointSpareCount = len(s.spares)
	unconnected := &link{}
	unconnected.isBroken.Store(true)
	s.publishLink(unconnected, newCluster(ctx, s))
	s.searchDelay.Store(int64(minSearchDelay))
	go s.runSearches(ctx)
	return s
}

func (s *selector) publishLink(l *link, c *cluster) {
	l.cluster = c
	l.ctx, l.cancel = context.WithCancel(c.ctx)
	s.lastErr.Store(new(errors.New("no endpoint has answered")))
	s.current.Store(l)
}

func (s *selector) getSearchDelay() time.Duration { return time.Duration(s.searchDelay.Load()) }

// getRequestDelay returns the time after which a request is late.
func (s *selector) getRequestDelay() time.Duration { return min(s.getSearchDelay(), spareInterval) }

func (s *selector) requestSearch() {
	select {
	case s.searchRequests <- struct{}{}:
	default:
	}
}

// searchWhileWaiting requests a search at every getRequestDelay until the returned function is called.
func (s *selector) searchWhileWaiting(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(s.getRequestDelay(), func() {
		for isWaiting := true; isWaiting; isWaiting = sleepUnlessDone(ctx, s.getRequestDelay()) {
			s.requestSearch()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (s *selector) runSearches(ctx context.Context) {
	halfLifeTicker := time.NewTicker(searchDelayHalfLife)
	defer halfLifeTicker.Stop()
	warmUpTimer := time.NewTimer(rand.N(maxWarmUpDelay))
	defer warmUpTimer.Stop()
	defer s.closeSpares()
	hasSearched := false
	for rotationTime := readClock() + rotationInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-halfLifeTicker.C:
			s.searchDelay.Store(int64(max(s.getSearchDelay()/2, minSearchDelay)))
			continue
		case <-warmUpTimer.C:
			s.updateSpares()
			s.warmUpSpare(ctx, hasSearched)
			hasSearched = false
			warmUpTimer.Reset(rand.N(maxWarmUpDelay))
			continue
		case <-s.searchRequests:
			hasSearched = hasSearched || !s.current.Load().isBroken.Load()
		}
		s.updateSpares()
		current := s.current.Load()
		if len(s.spares) == 1 && !current.isBroken.Load() {
			continue
		}
		if best, needsComparison := s.findAnsweringSpare(ctx, current); best != nil {
			// The next search starts with the spare that has answered, and so needs no handshake.
			firstIndex := slices.Index(s.spares, best)
			if !needsComparison || isClearlyFaster(ctx, best.link, current) {
				s.moveToSpare(ctx, best)
			}
			if best.link == nil || readClock() > rotationTime {
				firstIndex, rotationTime = firstIndex+1, readClock()+rotationInterval
			}
			s.spares = slices.Concat(s.spares[firstIndex:], s.spares[:firstIndex])
		}
		sleepUnlessDone(ctx, minSearchDelay)
	}
}

// warmUpSpare opens a spare beside a slow server only if hasLateRequests, because they may need it to leave that server.
func (s *selector) warmUpSpare(ctx context.Context, hasLateRequests bool) {
	if len(s.spares) == 1 || s.spares[0].isWarm() || s.current.Load().isBroken.Load() {
		return
	}
	if hasLateRequests || s.checkSpareCapacity(ctx) {
		s.startProbe(ctx, s.spares[0])
	}
}

// checkSpareCapacity precedes a connection that no request needs yet. It reports whether the current server answers a
// probe within maxUnloadedLatency. After one that it does not, it returns false for about maxWarmUpDelay.
func (s *selector) checkSpareCapacity(ctx context.Context) bool {
	current := s.current.Load()
	if current.isBroken.Load() || readClock() < time.Duration(s.capacityCheckTime.Load()) {
		return false
	}
	if current.sendProbe(ctx, maxUnloadedLatency) == nil {
		return true
	}
	s.capacityCheckTime.Store(int64(readClock() + addJitter(maxWarmUpDelay)))
	return false
}

func (s *selector) moveToSpare(ctx context.Context, target *spare) {
	previous, next := s.current.Load(), target.link
	target.link = nil
	nextCluster := previous.cluster
	if id := next.identity.Load().Header.ClusterID; !nextCluster.acceptID(id) {
		// The locks of the former cluster end before any request can reach the new one.
		previous.cluster.cancel(ErrClusterChanged)
		nextCluster = newCluster(ctx, s)
		nextCluster.acceptID(id)
	}
	s.publishLink(next, nextCluster)
	go s.members.followMembers(next, s.requestSearch)
	context.AfterFunc(next.ctx, func() { next.drainAndClose(ctx, max(silenceTimeout, s.getSearchDelay())) })
	previous.cancel()
}

// findAnsweringSpare probes current and then one more spare whenever a probe fails or is late.
// It returns the first spare that answers for the client's cluster, or nil. It returns one of another cluster only if
// that was restored from the client's own, which has not answered, and if it has a majority of the spares.
func (s *selector) findAnsweringSpare(clientCtx context.Context, current *link) (best *spare, needsComparison bool) {
	ctx, cancel := context.WithCancel(clientCtx)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel()
	replies := make(chan probeReply, len(s.spares)+1)
	probes.Go(func() { replies <- probeReply{err: current.sendProbe(ctx, probeTimeout)} })
	hasCurrentAnswered, hasCurrentFailed, spareCounts := false, false, map[uint64]int{}
	// needsBudget is false from the end of a connection until the next one is opened.
	needsBudget := true
	delay := s.getSearchDelay()
	if !s.spares[0].isWarm() {
		delay = max(delay, spareInterval)
	}
	for startedCount, pendingCount := 0, 1; pendingCount > 0; delay = max(s.getSearchDelay(), spareInterval) {
		reply := probeReply{err: errProbeLate}
		select {
		case reply = <-replies:
			pendingCount--
		case <-time.After(delay):
			s.searchDelay.Store(int64(min(max(2*delay, spareInterval), maxSearchDelay)))
		}
		switch isLate := errors.Is(reply.err, errProbeLate); {
		case ctx.Err() != nil || isLate && hasCurrentAnswered:
			return nil, false
		case isLate && startedCount == len(s.spares):
			return best, false
		case isLate:
		case reply.err == nil && startedCount == 0 || outcome.IsOverload(reply.err) && !hasCurrentFailed:
			// The clients of an overloaded server would only overload the next one.
			return nil, false
		case reply.spare == nil:
			if hasCurrentAnswered, hasCurrentFailed = reply.err == nil, reply.err != nil; pendingCount > 0 {
				continue
			}
		case reply.err != nil:
			s.lastErr.Store(&reply.err)
		default:
			isDescendant, err := current.cluster.checkServer(reply.link)
			if err == nil {
				return reply.spare, !hasCurrentFailed
			}
			s.lastErr.Store(&err)
			id := reply.link.identity.Load().Header.ClusterID
			spareCounts[id] += reply.spare.getVoteCount()
			if isDescendant && spareCounts[id] > s.endpointSpareCount/2 {
				best = reply.spare
			}
		}
		needsBudget = needsBudget && reply.needsBudget(current)
		startedCount = s.findAllowedSpare(startedCount, needsBudget)
		if startedCount < len(s.spares) {
			next := s.spares[startedCount]
			needsBudget = needsBudget || !next.isWarm()
			startedCount, pendingCount = startedCount+1, pendingCount+1
			probes.Go(func() { replies <- s.probeSpare(clientCtx, ctx, next) })
		}
	}
	if hasCurrentAnswered {
		return nil, false
	}
	return best, false
}

// findAllowedSpare returns the index of the first spare from startIndex on that is warm or may connect, or len(s.spares).
func (s *selector) findAllowedSpare(startIndex int, needsBudget bool) int {
	for index := startIndex; index < len(s.spares); index++ {
		if s.spares[index].isWarm() || !needsBudget || s.budget.tryAcquire(spareInterval) {
			return index
		}
	}
	return len(s.spares)
}

// probeSpare leaves the probe running if searchCtx ends first, so that a short search does not waste a handshake.
func (s *selector) probeSpare(clientCtx, searchCtx context.Context, target *spare) probeReply {
	if len(target.reply) > 0 {
		target.link, target.reply = (<-target.reply).link, nil
	}
	if target.reply == nil {
		s.startProbe(clientCtx, target)
	}
	select {
	case reply := <-target.reply:
		target.link, target.reply = reply.link, nil
		return reply
	case <-searchCtx.Done():
		return probeReply{spare: target, err: *s.lastErr.Load()}
	}
}

func (s *selector) startProbe(ctx context.Context, target *spare) {
	l, reply := target.link, make(chan probeReply, 1)
	target.link, target.reply = nil, reply
	go func() {
		l, err := s.probeOrOpenLink(ctx, l, target.address)
		reply <- probeReply{spare: target, link: l, err: err}
	}()
}

// probeOrOpenLink probes l, or a new link if l is nil or broken. It returns the link unless it has closed it.
func (s *selector) probeOrOpenLink(ctx context.Context, l *link, address string) (_ *link, err error) {
	isNew := l == nil
	if isNew {
		if l, err = newLink(address, s.buildCredentials()); err != nil {
			return nil, err
		}
	}
	if err = s.probeLink(ctx, l); err == nil || outcome.IsOverload(err) {
		return l, err
	}
	if !l.isBroken.Load() && !s.budget.tryAcquire(spareInterval) {
		return l, err
	}
	if l.channel.Close(); l.isBroken.Load() && !isNew {
		return s.probeOrOpenLink(ctx, nil, address)
	}
	return nil, err
}

func (s *selector) probeLink(ctx context.Context, l *link) error {
	if l.identity.Load() != nil {
		return l.sendProbe(ctx, probeTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return l.identifyServer(ctx, s.current.Load().cluster)
}

func (s *selector) closeSpares() {
	for _, target := range s.spares {
		target.closeLink()
	}
}

// closeLink waits for the outstanding probe.
func (s *spare) closeLink() {
	if s.reply != nil {
		s.link = (<-s.reply).link
	}
	if s.link != nil {
		s.link.channel.Close()
	}
}

// isClearlyFaster reports whether candidate wins every round.
func isClearlyFaster(ctx context.Context, candidate, current *link) bool {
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
		if candidate.sendProbe(roundCtx, probeTimeout) != nil || !sleepUnlessDone(roundCtx, readClock()-startTime+latencyMargin) {
			return false
		}
	}
	return true
}
