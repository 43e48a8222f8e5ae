package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"
)

// renewer sends renewals on a connection of their own, where they do not wait behind the client's large responses.
// A late renewal is hedged: it is also sent on the client's main connection, and then on new connections to other
// endpoints, as far as its budget allows.
type renewer struct {
	connection *connection
	// loginSlot is that of all renewal links, so that hedging does not multiply the logins at an overloaded cluster.
	loginSlot *semaphore.Weighted
	// budget is not the selector's, whose probes wait behind a proxy's writes and would use it up.
	budget connectionBudget
	// latency is that of the latest successful attempt.
	latency atomic.Int64

	mutex sync.Mutex
	// primary is nil until a renewal needs it, and has no connection while the server is too slow for a handshake.
	// alternative is nil unless a renewal was late on both other connections.
	primary, alternative *link
	// These are readClock times. They bound the rate of handshakes for any number of leases.
	primaryOpenTime, alternativeOpenTime time.Duration
	addressIndex                         int
}

// assumedIdentity is that of a renewal link before its first answer. Its first renewal replaces the probe of other
// links, which a proxy answers only after earlier writes.
var assumedIdentity = &serverIdentity{}

// renewLease returns the first definite answer, or the cause of the end of s. It adds an attempt at every hedgeDelay.
// The first of those waits longer if the previous answer was slow too, because a saturated cluster would only get slower.
func (r *renewer) renewLease(s *Session, hedgeDelay time.Duration) (answer renewal) {
	primary := r.getPrimary(s.cluster, hedgeDelay)
	ticker := time.NewTicker(hedgeDelay + min(2*time.Duration(r.latency.Load()), hedgeDelay*3/2))
	defer ticker.Stop()
	defer func() {
		if answer.err == nil {
			r.latency.Store(int64(readClock() - answer.sendTime))
		}
	}()
	stream := primary.renewals.Load()
	if stream == nil || primary.identity.Load() == assumedIdentity {
		return r.renewWithHedging(s, primary, nil, ticker, hedgeDelay)
	}
	// The usual renewal needs no goroutine and no token.
	answers := stream.startRenewal(s.leaseID)
	select {
	case answer := <-answers:
		if answer.err == nil || answer.response != nil && !stream.isLoginSkipped {
			return answer
		}
		return r.renewWithHedging(s, primary, nil, ticker, hedgeDelay)
	case <-ticker.C:
		return r.renewWithHedging(s, primary, answers, ticker, hedgeDelay)
	case <-s.ctx.Done():
		return renewal{err: context.Cause(s.ctx)}
	}
}

// renewWithHedging continues renewLease. lateAnswers is nil, or belongs to a renewal on primary that is late.
func (r *renewer) renewWithHedging(
	s *Session, primary *link, lateAnswers <-chan renewal, ticker *time.Ticker, hedgeDelay time.Duration,
) renewal {
	ctx, cancel := context.WithCancel(s.ctx)
	answers := make(chan renewal)
	primaryFailed := make(chan struct{})
	go func() {
		if !forwardSuccess(ctx, lateAnswers, answers) && !r.renewOnLink(ctx, s, primary, answers) {
			close(primaryFailed)
		}
	}()
	hedge := sync.OnceFunc(func() { go r.renewOnMainConnection(ctx, s, answers) })
	isLate := lateAnswers != nil
	reportLateness := func() {
		ticker.Reset(hedgeDelay)
		r.connection.selector.requestSearch()
	}
	if isLate {
		reportLateness()
	}
	var attemptedAlternative *link
	for failure := primaryFailed; ; {
		if isLate {
			hedge()
		}
		select {
		case answer := <-answers:
			go r.selectPrimary(ctx, cancel, primary, answer.link, answers, hedgeDelay)
			return answer
		case <-ctx.Done():
			cancel()
			return renewal{err: context.Cause(s.ctx)}
		case <-failure:
			failure = nil
		case <-ticker.C:
			reportLateness()
			if !isLate {
				break
			}
			alternative := r.getAlternative(s.cluster, hedgeDelay)
			if alternative != nil && alternative != attemptedAlternative {
				attemptedAlternative = alternative
				go r.renewOnLink(ctx, s, alternative, answers)
			}
		}
		isLate = true
	}
}

// forwardSuccess waits for an answer from source, unless that is nil, and passes it on if it has no error.
func forwardSuccess(ctx context.Context, source <-chan renewal, answers chan<- renewal) (isForwarded bool) {
	if source == nil {
		return false
	}
	select {
	case answer := <-source:
		return answer.err == nil && deliverAnswer(ctx, answer, answers)
	case <-ctx.Done():
		return false
	}
}

func (r *renewer) renewOnMainConnection(ctx context.Context, s *Session, answers chan<- renewal) {
	var answer renewal
	// sendRequest would start a search after 30 ms, which a renewal does not need.
	err := r.connection.retryAttempts(ctx, true, r.buildSender(s.leaseID, &answer))
	deliverAnswer(ctx, renewal{sendTime: answer.sendTime, response: answer.response, err: err}, answers)
}

// renewOnLink repeats the renewal until it has a definite answer, ctx ends or l breaks.
func (r *renewer) renewOnLink(ctx context.Context, s *Session, l *link, answers chan<- renewal) (isAnswered bool) {
	for delay := minRetryDelay; ctx.Err() == nil && !l.isBroken.Load(); delay = min(2*delay, maxRetryDelay) {
		var answer renewal
		err := r.connection.sendAttempt(ctx, l, r.buildSender(s.leaseID, &answer))
		if isDefinite(err) {
			return deliverAnswer(ctx, renewal{sendTime: answer.sendTime, response: answer.response, err: err, link: l}, answers)
		}
		sleepUnlessDone(ctx, delay/2+rand.N(delay/2))
	}
	return false
}

// buildSender returns a function that makes one attempt, and stores its answer.
func (r *renewer) buildSender(leaseID int64, answer *renewal) sendFunc {
	return func(ctx context.Context, l *link) error {
		seenRevision := l.cluster.highestRevision.Load()
		select {
		case *answer = <-r.connection.getRenewalStream(ctx, l).startRenewal(leaseID):
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
		if answer.err != nil || l.identity.Load() != assumedIdentity {
			return answer.err
		}
		if answer.response.Header.GetRevision() < seenRevision {
			// Only the probe tells a server that lags from one that was rolled back.
			return l.identifyServer(ctx, l.cluster)
		}
		l.identity.Store(&serverIdentity{})
		return nil
	}
}

func deliverAnswer(ctx context.Context, answer renewal, answers chan<- renewal) (isDelivered bool) {
	select {
	case answers <- answer:
		return true
	case <-ctx.Done():
		return false
	}
}

// selectPrimary follows the first answer, which arrived on winner, and ends the other attempts by cancel. It keeps a
// primary that answers within timeout too: after an election, all links answer at once and in any order.
func (r *renewer) selectPrimary(
	ctx context.Context, cancel context.CancelFunc, primary, winner *link, answers <-chan renewal, timeout time.Duration,
) {
	defer cancel()
	hasAnswered := winner == primary
	for deadline := readClock() + timeout; !hasAnswered && readClock() < deadline; {
		select {
		case answer := <-answers:
			hasAnswered = answer.link == primary
		case <-time.After(deadline - readClock()):
		case <-ctx.Done():
			return
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !hasAnswered && r.primary == primary {
		retireLink(primary)
		r.primary = nil
		if winner == r.alternative {
			r.primary = winner
			r.alternative = nil
		}
	}
	retireLink(r.alternative)
	r.alternative = nil
}

// getPrimary opens a link to the endpoint of the main connection if it has none. It returns a broken one, so that
// renewals go to the main connection, if that server is slow or the last link is younger than hedgeDelay.
func (r *renewer) getPrimary(c *cluster, hedgeDelay time.Duration) *link {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.primary == nil || r.primary.cluster != c ||
		r.primary.isBroken.Load() && isOpeningDue(r.primaryOpenTime, hedgeDelay) {
		retireLink(r.primary)
		address := r.connection.selector.current.Load().address
		r.addressIndex = slices.Index(r.connection.selector.members.listAddresses(), address)
		if r.connection.selector.checkSpareCapacity(c.ctx) {
			r.primary = r.openLink(c, address)
		} else {
			r.primary = newBrokenLink(c)
		}
		r.primaryOpenTime = readClock()
	}
	return r.primary
}

// getAlternative opens a link to the next endpoint unless the last one is younger than hedgeDelay or the budget
// is exhausted. It returns nil if that one has been retired.
func (r *renewer) getAlternative(c *cluster, hedgeDelay time.Duration) *link {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.alternative != nil && r.alternative.cluster != c ||
		isOpeningDue(r.alternativeOpenTime, hedgeDelay) && r.budget.tryAcquire(hedgeDelay) {
		retireLink(r.alternative)
		addresses := r.connection.selector.members.listAddresses()
		r.addressIndex = (r.addressIndex + 1) % len(addresses)
		r.alternative = r.openLink(c, addresses[r.addressIndex])
		r.alternativeOpenTime = readClock()
	}
	return r.alternative
}

// isOpeningDue reports whether about hedgeDelay has passed since openTime. The margin covers the jitter of a ticker.
func isOpeningDue(openTime, hedgeDelay time.Duration) bool {
	return readClock()-openTime > hedgeDelay*3/4
}

// openLink returns a link that connects at its first call, and is closed at the end of c.
func (r *renewer) openLink(c *cluster, address string) *link {
	l, err := newLink(address, r.connection.selector.buildCredentials())
	if err != nil {
		// The main connection reports an invalid address.
		return newBrokenLink(c)
	}
	l.cluster = c
	l.loginSlot = r.loginSlot
	l.identity.Store(assumedIdentity)
	l.ctx, l.cancel = context.WithCancel(c.ctx)
	context.AfterFunc(l.ctx, func() { l.channel.Close() })
	return l
}

// newBrokenLink returns a link without a connection.
func newBrokenLink(c *cluster) *link {
	l := &link{cluster: c}
	l.isBroken.Store(true)
	l.ctx, l.cancel = context.WithCancel(c.ctx)
	return l
}

// retireLink closes l, which may be nil, after its outstanding renewals have had time to finish.
func retireLink(l *link) {
	if l != nil {
		time.AfterFunc(probeTimeout, l.cancel)
	}
}
