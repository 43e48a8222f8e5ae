package proxy

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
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
	token           atomic.Pointer[string]
	refreshRequests rpc.WakeSignal

	mutex   sync.Mutex
	waiters []func(*rpc.Batch)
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

// replaceToken calls retry once refusedToken has been replaced, or an attempt to do so has failed.
func (i *lentIdentity) replaceToken(batch *rpc.Batch, refusedToken string, retry func(*rpc.Batch)) {
	if i.getToken() != refusedToken {
		retry(batch)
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
			i.proxy.options.Logger.Warn("cannot exchange the certificate for a token", "error", err)
			timer.Reset(addJitter(failureDelay))
			failureDelay = min(2*failureDelay, time.Minute)
			i.token.CompareAndSwap(nil, new(string))
		} else {
			i.token.Store(&token)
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
	var batch rpc.Batch
	defer batch.Flush()
	for _, retry := range waiters {
		retry(&batch)
	}
}

func (i *lentIdentity) requestToken(ctx context.Context) (token string, ttl time.Duration, err error) {
	p := i.proxy
	status := p.status.Load()
	names := status.MemberAddresses
	if status.Tier == batchrpc.ReplicaTier {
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
	return token, ttl, errors.Join(err, reader.GetError())
}
