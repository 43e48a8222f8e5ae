package watchsim

import (
	"log/slog"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/proxy/feed"
	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const tokenKey = "token"

// node is a process with a Hub and two pollers.
type node struct {
	world     *world
	hub       *watch.Hub
	budget    *budget.Budget
	executors []*executor
}

func (w *world) newNode() (*node, watch.Options) {
	n := &node{world: w, budget: budget.New(budget.DefaultLimitBytes), executors: []*executor{w.newExecutor(), w.newExecutor()}}
	w.nodes = append(w.nodes, n)
	return n, watch.Options{Budget: n.budget, Limits: w.limits, Scheduler: w, Logger: slog.New(slog.DiscardHandler)}
}

// replica is a watch.Backend that applies the model's log with a delay.
type replica struct {
	*node
	*machine
	appliedCount int
	isPaused     bool
	// defersMaintenance keeps large deletions pending.
	defersMaintenance bool
	barriers          []barrier
}

type barrier struct {
	entryCount int
	done       func(*rpc.FlushQueue)
}

func (w *world) addReplica() *replica {
	n, options := w.newNode()
	r := &replica{node: n, machine: newMachine()}
	n.hub, w.replicas = watch.NewHub(r, options), append(w.replicas, r)
	return r
}

// applyEntries applies at most maxCount entries.
func (r *replica) applyEntries(maxCount int) {
	if r.isPaused {
		return
	}
	log := r.world.model.log
	for endCount := min(r.appliedCount+maxCount, len(log)); r.appliedCount < endCount; r.appliedCount++ {
		log[r.appliedCount](r.machine)
		if r.store.GetLastGrantRevision() == r.store.GetRevision() {
			r.hub.NotifyGrant(nil)
		} else {
			r.hub.NotifyChange(nil)
		}
	}
	for hasMore := !r.defersMaintenance; hasMore; {
		hasMore = r.store.ReclaimMemory()
	}
	r.completeBarriers()
}

func (r *replica) completeBarriers() {
	r.barriers = slices.DeleteFunc(r.barriers, func(b barrier) bool {
		if b.entryCount <= r.appliedCount {
			pickRandom(r.world, r.executors...).postFunc(b.done)
		}
		return b.entryCount <= r.appliedCount
	})
}

func (r *replica) installSnapshot() {
	m := r.world.model
	if err := r.store.Restore(m.leader.store.Capture().BuildImage(), nil); err != nil {
		r.world.t.Fatal(err)
	}
	r.revokedTokens, r.expiredTokens, r.appliedCount = maps.Clone(m.leader.revokedTokens), maps.Clone(m.leader.expiredTokens), len(m.log)
	r.hub.NotifyChange(nil)
}

func (r *replica) OpenSession(info rpc.CallInfo) watch.Session {
	return r.OpenTokenSession(info, info.GetMetadata(tokenKey), wire.TokenProof{})
}

func (r *replica) OpenTokenSession(_ rpc.CallInfo, token string, _ wire.TokenProof) watch.Session {
	return &session{replica: r, token: token}
}

func (*replica) CheckAvailability(rpc.CallInfo) error { return nil }
func (*replica) GetHeader() wire.Header               { return wire.Header{ClusterID: 1} }
func (*replica) RefreshRevision(flushQueue *rpc.FlushQueue, done func(*rpc.FlushQueue)) {
	done(flushQueue)
}
func (r *replica) OpenReader() watch.Reader { return r.hub.OpenStoreReader(r.store) }

// GetPermissionVersion also lets apply run in the middle of a shard's quantum, as it does on another thread.
func (r *replica) GetPermissionVersion() uint64 {
	if r.world.random.IntN(8) == 0 {
		defer r.applyEntries(3)
	}
	return uint64(len(r.revokedTokens))
}

type session struct {
	replica      *replica
	token        string
	isIdentified bool
}

func (s *session) RequestGrant(_ *rpc.FlushQueue, _ watch.Selector, needsBarrier bool, done func(*rpc.FlushQueue, watch.Approval)) {
	r := s.replica
	added := barrier{done: func(flushQueue *rpc.FlushQueue) {
		done(flushQueue, watch.Approval{Grant: s, Revision: r.store.GetRevision(), CompactRevision: r.store.GetCompactRevision()})
	}}
	if needsBarrier || s.token != "" {
		added.entryCount = len(r.world.model.log)
	}
	r.barriers = append(r.barriers, added)
	r.completeBarriers()
}

func (s *session) CheckAccess(selector *watch.Selector) error {
	if !s.isIdentified && s.replica.expiredTokens[s.token] {
		return watch.RefusalError(rpctypes.ErrGRPCInvalidAuthToken.Error())
	}
	if s.isIdentified = true; s.replica.revokedTokens[s.token] && selector.ContainsKey([]byte(protectedKey)) {
		return watch.RefusalError(rpctypes.ErrGRPCPermissionDenied.Error())
	}
	return nil
}

func (*session) GetTokenProof() wire.TokenProof { return wire.TokenProof{} }
func (*session) ReleaseGrant(*rpc.FlushQueue)   {}

// proxy is a feed.Upstream.
type proxy struct {
	*node
	feedClient  *feed.Client
	upstreams   []*node
	windowBytes int
	// feedPipe is the latest feed.
	feedPipe *pipe
	// hostToken is substituted for callers without a token.
	hostToken string
}

func (w *world) addProxy(historyBytes int, upstreams ...*node) *proxy {
	n, options := w.newNode()
	p := &proxy{node: n, upstreams: upstreams, windowBytes: defaultWindowBytes}
	p.feedClient = feed.New(p, feed.Options{HistoryBytes: historyBytes, Watch: options})
	n.hub, w.proxies = p.feedClient.Hub, append(w.proxies, p)
	return p
}

func (p *proxy) OpenStream(_ *rpc.FlushQueue, _ *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	if len(p.upstreams) == 0 {
		return nil
	}
	target := pickRandom(p.world, p.upstreams...)
	p.feedPipe = p.world.openPipe(target, target.hub.AcceptFeed, "", receiver, pickRandom(p.world, p.executors...), p.windowBytes)
	return clientEnd{p.feedPipe}
}

func (p *proxy) moveFeed() { pickRandom(p.world, p.executors...).postFunc(p.feedClient.Reconnect) }

func (p *proxy) GetToken(info rpc.CallInfo) string {
	if token := info.GetMetadata(tokenKey); token != "" {
		return token
	}
	return p.hostToken
}

func (*proxy) RenewOverdueToken(rpc.CallInfo) bool { return false }

func (*proxy) RenewToken(*rpc.FlushQueue, rpc.CallInfo, string, string, *int, rpc.FlusherFunc) bool {
	return false
}

func (*proxy) GetHeader() wire.Header               { return wire.Header{ClusterID: 1} }
func (*proxy) CheckAvailability(rpc.CallInfo) error { return nil }
