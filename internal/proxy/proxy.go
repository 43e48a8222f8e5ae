package proxy

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/clock"
	"quorate/internal/platform/flow"
	"quorate/internal/proxy/feed"
	"quorate/internal/service/binding"
	"quorate/internal/service/lock"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// Defaults of Options.
const (
	DefaultHistoryBytes      = feed.DefaultHistoryBytes
	DefaultRebalanceInterval = 10 * time.Second
)

// Options configures a Proxy. A zero field, except Endpoints and the names, selects its default.
type Options struct {
	// Endpoints lists replicas, of which one suffices to discover the others, or other proxies.
	Endpoints []string
	// StandbyEndpoints lists those of a second site, to whose promoted standby the proxy moves.
	StandbyEndpoints []string
	// ClusterID restricts the proxy to that cluster and those restored from it. The default is the
	// cluster of its former process, or else the first that answers.
	ClusterID uint64
	// SocketName and AddressName are those of wire.Registration. Serve sets them.
	SocketName, AddressName [16]byte
	// SocketPath is the absolute path or the abstract name of the Unix socket on which clients connect, or "". Serve sets it.
	SocketPath string
	// BuildTLSConfig returns the configuration for one connection. The default is plaintext.
	BuildTLSConfig func(endpoint string) *tls.Config
	// LendsIdentity makes clients without a token act as the user of the proxy's certificate.
	LendsIdentity bool
	// CoreCount is the number of pollers, each of which has its own upstream connection for reads.
	CoreCount int
	// Pollers has CoreCount pollers. Serve sets it.
	Pollers *reactor.Group
	// DisablesCompression saves the proxy the decompression of events. It is off because the replicas then send
	// several times the bytes. Turn it on for incompressible values. See journal/proxy-fan-out.md.
	DisablesCompression bool
	// HistoryBytes of recent events are kept for watchers that lag or resume. Older ones are fetched again.
	HistoryBytes int
	// OutputBudget bounds the responses that clients have not read.
	OutputBudget *budget.Budget
	// RequestLimits bound the size of the writes of its own clients. Replicas count the operations of transactions.
	RequestLimits wire.RequestLimits
	// Zone makes the proxy prefer upstreams that have the same.
	Zone string
	// RebalanceInterval is the mean time between comparisons of the upstream's load with that of another.
	RebalanceInterval time.Duration
	// StallTimeout and ProgressInterval are those of watch.Options.
	StallTimeout, ProgressInterval time.Duration
	Logger                         *slog.Logger

	// memory is set by Serve. The default has no file.
	memory *clusterMemory
}

// Proxy forwards the calls of a Router to a cluster.
type Proxy struct {
	options Options
	upstreamState
	// id is batchrpc.Status.ProxyID.
	id                 int64
	routing            *routing
	memory             *clusterMemory
	order              callOrder
	changes            changeQueue
	resolver           resolver
	resolutionRequests rpc.WakeSignal
	// reads has a lane for each poller. One lane carries all writes, in order.
	reads         []*lane
	separateReads separateLanes
	staleReads    staleReads
	writes        *lane
	renewals      batchrpc.Channel
	lists         listMerger
	tickets       ticketSources
	session       *batchrpc.Session
	identity      *lentIdentity
	revocations   revocationCopy
	methods       methodCache
	keepAlives    keepAliveStreams
	// renewalRetries holds the renewals that no upstream has accepted.
	renewalRetries renewalRetries
	locks          *lock.Service
	bindings       *binding.Service
	watches        *feed.Client
	// readFences is nil unless Serve runs the proxy.
	readFences *readFences
	// localConn makes calls that take the same path as those of clients.
	localConn grpc.ClientConnInterface
	// successorCount is positive while the listeners are offered or closed. A proxy whose socket file was deleted and created again keeps its clients.
	successorCount atomic.Int32
	// isDraining is set while a terminating proxy moves its clients to other proxies.
	isDraining atomic.Bool

	dedicatedCalls, renewalCalls      callLimit
	separateCalls, smallCalls, relays *streamSlots
	largeReads                        largeReadPredictor
	load                              batchrpc.LoadMeter
	connectionCount, refusalCount     atomic.Uint64
}

// New returns a Proxy that handles every method of router until ctx ends. Calls make progress while Run is running.
func New(ctx context.Context, router *rpc.Router, options Options) *Proxy {
	var executors []rpc.Executor
	for _, poller := range options.Pollers.GetPollers() {
		executors = append(executors, poller.GetExecutor())
	}
	return newProxy(ctx, router, options, executors, clock.ReadMonotonic(), generateSecret)
}

// newProxy takes the executors of the pollers, the time, and a source of numbers that no client can guess.
func newProxy(ctx context.Context, router *rpc.Router, options Options, executors []rpc.Executor, now time.Duration, drawRandom func() uint64) *Proxy {
	options.CoreCount = cmp.Or(options.CoreCount, 1)
	options.RebalanceInterval = cmp.Or(options.RebalanceInterval, DefaultRebalanceInterval)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.OutputBudget = cmp.Or(options.OutputBudget, budget.New(budget.DefaultLimitBytes))
	p := &Proxy{options: options, relays: newStreamSlots(maxRelays, maxRelaysPerWorker)}
	p.memory = cmp.Or(options.memory, newClusterMemory(&options, savedState{}))
	p.separateCalls = newStreamSlots(options.OutputBudget.GetLimitBytes()/separateCallBytes, maxSeparateCallsPerWorker)
	p.smallCalls = newStreamSlots(maxSmallCalls, maxSmallCallsPerWorker)
	p.staleReads.proxy = p
	p.staleReads.slots = make(chan struct{}, maxStaleReads)
	p.initializeState()
	p.id, p.resolver.addressesByName, p.resolutionRequests = int64(drawRandom()>>1), map[string][]string{}, rpc.NewWakeSignal()
	p.order.executor, p.order.suspended = executors[0], map[uint64]*silentClient{}
	p.routing = p.newRouting(ctx, executors[0], now, drawRandom())
	// Waiting reads, waiting writes and the requests of dedicated streams may each take as much memory as the output budget.
	budgetCost := flow.ComputeCost(options.OutputBudget.GetLimitBytes())
	waitingCost := min(maxWaitingCost*options.CoreCount, budgetCost)
	p.writes, p.renewals.OnLateRequests = newLane(waitingCost, p.routing), p.routing
	p.writes.channel.Renewals = &p.renewals
	p.separateReads.prompt, p.separateReads.slow = newLane(waitingCost, p.routing), newLane(waitingCost, p.routing)
	p.createReadLanes(executors, waitingCost/options.CoreCount)
	p.dedicatedCalls.limit, p.renewalCalls.limit = min(maxUnqueuedCost*options.CoreCount, budgetCost), maxUnqueuedCost*options.CoreCount
	p.writes.channel.OnTicket = p.tickets.recordTicket
	p.session = batchrpc.NewSession(batchrpc.SessionEnvironment{
		SocketName: options.SocketName, AddressName: options.AddressName, Send: p.writes.channel.Send, GenerateSecret: drawRandom,
	})
	if options.LendsIdentity {
		p.identity = &lentIdentity{proxy: p, refreshRequests: rpc.NewWakeSignal()}
	}
	p.lists.waiting = map[string][]*separateCall{}
	p.keepAlives.tokenWaiters = map[renewalCaller][]*keepAliveStream{}
	p.keepAlives.streams = map[*keepAliveStream]struct{}{}
	p.registerHandlers(router)
	p.bindings = binding.Register(ctx, router, p.localConn, options.Logger)
	return p
}

func (p *Proxy) registerHandlers(router *rpc.Router) {
	p.registerForwardedMethods(router)
	router.HandleStream(batchrpc.ExchangeMethod, batchrpc.NewStreamHandler(&p.load, p.options.Logger, p.acceptDownstreamProxy))
	p.localConn = grpcbridge.NewLocalConn(router)
	// Lock and Campaign run in the first proxy, so that their writes are numbered.
	p.locks = lock.Register(router, p.localConn, p.options.OutputBudget, nil)
	p.locks.RegisterWaitingCalls(router, 0)
	router.HandleUnary(wire.ProbeMethod, p.handleProbe)
	p.revocations.proxy = p
	batchrpc.FetchRevocationsMethod.RegisterHandler(router, p.revocations.answerFetch)
	p.registerWatches(router)
}

// Run keeps the upstream connections until ctx ends.
func (p *Proxy) Run(ctx context.Context) {
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	defer p.watches.Hub.Stop()
	if p.identity != nil {
		waitGroup.Go(func() { p.identity.maintainToken(ctx) })
	}
	// A write to a stalled disk must not delay the exit.
	go p.memory.maintainFile(ctx)
	p.maintainEndpoints(ctx)
}

func generateSecret() uint64 {
	var secret [8]byte
	_, _ = rand.Read(secret[:]) // It never returns an error.
	return binary.LittleEndian.Uint64(secret[:])
}
