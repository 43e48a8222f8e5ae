package proxy

import (
	"errors"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/state/auth"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// maxFencedTokenBytes bounds the memory of readFences, which then starts over. Each token counts as at least minFencedTokenBytes.
const maxFencedTokenBytes, minFencedTokenBytes = 4 << 20, 256

// recentTokenCount tokens of maxMetadataBytes fit in maxFencedTokenBytes.
const recentTokenCount = 128

// readFences precedes each user's first read with a write that changes nothing: the revocation of lease 0. Apply executes no
// write of that user from the proxy's former processes afterwards, even if they left no session file. See journal/proxy-restart-order.md.
type readFences struct {
	// passedTokens maps each token whose user is in fencedUsers, or that the cluster has refused, to a pointer to it.
	passedTokens sync.Map
	// recentTokens holds such pointers by ClientID, which saves the hash of a token.
	recentTokens [recentTokenCount]atomic.Pointer[string]

	mutex         sync.Mutex
	tokenBytes    int
	fencedUsers   map[string]bool
	pendingByUser map[string]*readFence
}

// readFence is a write in progress, and the reads that wait for it.
type readFence struct {
	fences          *readFences
	userName, token string
	reads           []*forwardedCall
}

func newReadFences() *readFences {
	return &readFences{fencedUsers: map[string]bool{}, pendingByUser: map[string]*readFence{}}
}

// holdRead reports whether c must wait for a fence. If so, it starts a new attempt afterwards. Only the first proxy holds a read. f may be nil.
func (f *readFences) holdRead(flushQueue *rpc.FlushQueue, c *forwardedCall) bool {
	token := c.caller.Token
	if !c.method.isRepeatable || c.method.isSerial || f.hasPassed(&c.caller) || c.client.HasMetadata(wire.ProxiedMetadataKey) {
		return false
	}
	userName := auth.PeekUserName(token)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	fence := f.pendingByUser[userName]
	if fence == nil {
		fence = &readFence{fences: f, userName: userName, token: token}
		f.pendingByUser[userName] = fence
		c.proxy.session.StartWrite(flushQueue, batchrpc.Request{Kind: batchrpc.KindRevoke, Caller: &c.caller}, fence)
	}
	fence.reads = append(fence.reads, c)
	return true
}

// hasPassed reports whether the reads of caller need no further fence.
func (f *readFences) hasPassed(caller *batchrpc.Caller) bool {
	if f == nil {
		return true
	}
	token, recent := caller.Token, &f.recentTokens[caller.ClientID%recentTokenCount]
	if passed := recent.Load(); passed != nil && *passed == token {
		return true
	}
	if passed, hasPassed := f.passedTokens.Load(token); hasPassed {
		recent.Store(passed.(*string))
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hasPassed := f.fencedUsers[auth.PeekUserName(token)]
	if hasPassed {
		f.passTokenLocked(token)
	}
	return hasPassed
}

// recordWrite follows a successful write of caller, which has the effect of a fence.
func (f *readFences) recordWrite(caller *batchrpc.Caller) {
	if token := caller.Token; !f.hasPassed(caller) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.passTokenLocked(token)
		f.fencedUsers[auth.PeekUserName(token)] = true
	}
}

func (f *readFences) passTokenLocked(token string) {
	cost := max(len(token), minFencedTokenBytes)
	if f.tokenBytes += cost; f.tokenBytes > maxFencedTokenBytes {
		f.tokenBytes = cost
		f.passedTokens.Clear()
		clear(f.fencedUsers)
	}
	f.passedTokens.Store(token, &token)
}

// HandleResponse implements batchrpc.WriteHandler. A read whose token has been refused is sent too, and gets its own error.
func (r *readFence) HandleResponse(flushQueue *rpc.FlushQueue, response *batchrpc.Response) {
	err, f := response.GetError(), r.fences
	isTransient := status.Code(err) == codes.Unavailable || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
	f.mutex.Lock()
	if delete(f.pendingByUser, r.userName); !isTransient {
		f.passTokenLocked(r.token)
	}
	if errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		f.fencedUsers[r.userName] = true
	}
	f.mutex.Unlock()
	for _, c := range r.reads {
		if isTransient {
			c.retryCall(flushQueue)
		} else {
			c.startAttempt(flushQueue)
		}
	}
}

// NotifyAbandoned implements batchrpc.WriteHandler, as do the remaining methods. A fence is harmless in any cluster and at any time.
func (*readFence) NotifyAbandoned(rpc.Canceler) {}

func (*readFence) RetainOutcome(retained *batchrpc.RetainedOutcome) { retained.Release() }

func (*readFence) AwaitsOutcome() bool { return false }

func (*readFence) CheckCluster(uint64) error { return nil }

func (*readFence) CheckAfterTakeover() error { return nil }
