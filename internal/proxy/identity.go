package proxy

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// minTokenInterval limits the token requests of a host whose certificate names no user.
const minTokenInterval = 250 * time.Millisecond

// tokenResolutionTimeout is short, because calls may wait for the token. The last known addresses then apply.
const tokenResolutionTimeout = 200 * time.Millisecond

var issueTokenMethod = rpc.NewMethod(batchrpc.IssueTokenMethod)

// lentIdentity keeps a token for the proxy's certificate, for the clients that send none. TLS ends
// at a rack proxy, so the token comes from a replica. A nil lentIdentity lends nothing.
type lentIdentity struct {
	proxy *Proxy
	// token is "" while auth is disabled. It is nil until the first request has ended.
	token atomic.Pointer[string]
	// failure is nil unless there is no usable token, and the last request for one has failed.
	failure         atomic.Pointer[tokenFailure]
	refreshRequests rpc.WakeSignal
	// renewalDeadline is the clock.ReadBootTime by which the next token request starts, unless the process is paused. It is 0 after a failed request.
	renewalDeadline atomic.Int64

	mutex   sync.Mutex
	waiters []func(*rpc.FlushQueue)
}

type tokenFailure struct {
	err  error
	time time.Duration
}

// checkReady returns the reason why clients without a token are refused, and then tries again to obtain one.
func (i *lentIdentity) checkReady() error {
	if i == nil {
		return nil
	}
	if failure := i.failure.Load(); failure != nil {
		i.refreshRequests.NotifyWaiter()
		return failure.err
	}
	return nil
}

// checkStream returns the error with which to end a watch stream. An older failure may have been cured, which the next request will show.
func (i *lentIdentity) checkStream(info rpc.CallInfo) error {
	if i.isLentTo(info) {
		if failure := i.failure.Load(); failure != nil && clock.ReadMonotonic()-failure.time < 2*minTokenInterval {
			return failure.err
		}
	}
	return nil
}

// convertRefusal replaces the refusal of a lent token by its cause. etcd's Go client would repeat the call until its deadline.
func (i *lentIdentity) convertRefusal(info rpc.CallInfo, err error) error {
	if i.isRefused(info, err) {
		if failure := i.failure.Load(); failure != nil {
			return failure.err
		}
	}
	return err
}

// recordFailure discards the token if the certificate is refused, because the file may have replaced the one that the token is for.
// After any other error, the token stays in use until it is refused.
func (i *lentIdentity) recordFailure(err error) {
	i.proxy.options.Logger.Warn("cannot exchange the certificate for a token", "error", err)
	i.token.CompareAndSwap(nil, new(string))
	i.mutex.Lock()
	isTokenRefused := len(i.waiters) > 0
	i.mutex.Unlock()
	switch {
	case status.Code(err) == codes.PermissionDenied || errors.Is(err, rpctypes.ErrGRPCUserEmpty):
		err = rpctypes.ErrGRPCPermissionDenied
		i.token.Store(new(string))
	case isTokenRefused:
		err = status.Errorf(codes.Unavailable, "quorate proxy: cannot exchange the certificate for a token: %v", err)
	default:
		return
	}
	i.failure.Store(&tokenFailure{err, clock.ReadMonotonic()})
	i.proxy.watches.Hub.CheckAvailability()
}

// isLentTo excludes the calls that a further proxy or gateway makes for its own clients.
func (i *lentIdentity) isLentTo(info rpc.CallInfo) bool {
	return i != nil && getOwnToken(info) == "" && !wire.IsRelayedCall(info)
}

func (i *lentIdentity) getToken() string {
	if token := i.token.Load(); token != nil {
		return *token
	}
	return ""
}

// waitForFirstToken delays the first clients, whose watches would otherwise be refused.
func (i *lentIdentity) waitForFirstToken(ctx context.Context) {
	for i != nil && i.token.Load() == nil && i.proxy.isAvailable() {
		if !clock.SleepUnlessDone(ctx, retryDelay) {
			return
		}
	}
}

// isRefused reports whether err refuses a lent token in a way that a new one can cure. The call was then not executed.
func (i *lentIdentity) isRefused(info rpc.CallInfo, err error) bool {
	return i.isLentTo(info) &&
		(errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty))
}

// requestOverdueRenewal reports whether the token may have expired during a pause of this process. If so, a request for another one follows.
func (i *lentIdentity) requestOverdueRenewal() bool {
	deadline := time.Duration(i.renewalDeadline.Load())
	if deadline == 0 || clock.ReadBootTime() <= deadline {
		return false
	}
	i.refreshRequests.NotifyWaiter()
	return true
}

// replaceToken calls retry once refusedToken has been replaced, or an attempt to do so has failed.
func (i *lentIdentity) replaceToken(flushQueue *rpc.FlushQueue, refusedToken string, retry func(*rpc.FlushQueue)) {
	if i.getToken() != refusedToken {
		retry(flushQueue)
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.waiters = append(i.waiters, retry)
	i.refreshRequests.NotifyWaiter()
}

// maintainToken requests a token on demand, and when about a third of the previous one's lifetime has passed.
func (i *lentIdentity) maintainToken(ctx context.Context) {
	timer := time.NewTimer(math.MaxInt64)
	for failureDelay := time.Second; ; {
		select {
		case <-i.refreshRequests:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		if token, ttl, err := i.requestToken(ctx); err != nil {
			i.recordFailure(err)
			i.renewalDeadline.Store(0)
			timer.Reset(addJitter(failureDelay))
			failureDelay = min(2*failureDelay, time.Minute)
		} else {
			i.token.Store(&token)
			i.failure.Store(nil)
			i.renewalDeadline.Store(int64(clock.ReadBootTime() + ttl/2))
			timer.Reset(addJitter(ttl / 3))
			failureDelay = time.Second
		}
		i.resumeWaiters()
		clock.SleepUnlessDone(ctx, minTokenInterval)
	}
}

func (i *lentIdentity) resumeWaiters() {
	i.mutex.Lock()
	waiters := i.waiters
	i.waiters = nil
	i.mutex.Unlock()
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	for _, retry := range waiters {
		retry(&flushQueue)
	}
}

func (i *lentIdentity) requestToken(ctx context.Context) (token string, ttl time.Duration, err error) {
	p := i.proxy
	upstream := p.status.Load()
	names := upstream.MemberAddresses
	if upstream.Tier == batchrpc.ReplicaTier {
		names = slices.Concat(p.options.Endpoints, names)
	}
	endpoints := p.resolver.resolveNames(ctx, slices.Compact(slices.Sorted(slices.Values(names))), tokenResolutionTimeout)
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
	defer cancel()
	replica := p.findReplica(ctx, endpoints)
	if replica == nil {
		return "", 0, errors.New("no replica is reachable at its advertised client address")
	}
	defer replica.releaseReference()
	response, err := replica.conn.CallAndWait(ctx, issueTokenMethod, nil)
	reader := wire.NewReader(response)
	for reader.Next() {
		switch reader.Tag {
		case batchrpc.TokenField<<3 | wire.BytesType:
			token = string(reader.Bytes)
		case batchrpc.TokenTTLField<<3 | wire.VarintType:
			ttl = max(time.Duration(reader.Varint), 0)
		}
	}
	return token, ttl, cmp.Or(err, reader.GetError())
}
