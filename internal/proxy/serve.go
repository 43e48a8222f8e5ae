package proxy

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/eventloop"
	"quorate/internal/platform/memory"
	"quorate/internal/service/gateway"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// heapLimitPercent of the memory limit leaves room for socket buffers.
const heapLimitPercent = 80

// A terminating proxy moves 2,000 streams a second to the other proxies, and all within maxDrainDuration. Its listener
// stays open meanwhile, for the clients that have no other (journal/endurance.md).
const (
	drainStreamInterval = 500 * time.Microsecond
	maxDrainDuration    = 15 * time.Second
)

// Config holds the flags of `quorate proxy`, which docs/proxy.md describes.
type Config struct {
	Options
	// Listen is HOST:PORT or unix:PATH.
	Listen string
	// SocketMode is that of a Unix socket. Zero leaves it to the umask.
	SocketMode   os.FileMode
	ListenHealth string
	Security     listener.Security
	AllowedHosts []string
	EnablePprof  bool
	// StateDirectory holds the file that names the proxy's cluster. The default is DefaultStateDirectory.
	StateDirectory string
	// ReplacesProxy takes over from the proxy that has the address Listen, if there is one.
	ReplacesProxy bool
	// LingerDuration, if positive, keeps a replaced proxy running until ctx ends, and for up to that long afterwards.
	LingerDuration time.Duration
}

// Serve runs a proxy on config.Listen until ctx ends or another proxy replaces it, and then drains its clients.
func Serve(ctx context.Context, config Config) error {
	if (config.LendsIdentity || config.SocketMode != 0) && listener.GetSocketPath(config.Listen) == "" {
		return fmt.Errorf("--lend-identity or --socket-mode needs --listen unix:PATH, whose file permissions select the workers; --listen is %q, which is no file", config.Listen)
	}
	tlsConfig, err := config.Security.BuildTLSConfig(config.Logger)
	if err != nil {
		return fmt.Errorf("client TLS: %w", err)
	}
	if err := config.createStateDirectory(); err != nil {
		return err
	}
	listeners, err := openListeners(&config)
	defer listeners.closeAll()
	if err != nil {
		return err
	}
	// An inherited listener is the predecessor's to answer until the takeover.
	getHealthServer := sync.OnceValue(func() *listener.HealthServer { return listener.StartHealthServer(listeners.health) })
	if !listeners.isHealthInherited {
		getHealthServer()
	}
	if err = config.deriveNames(listeners.client.Addr()); err != nil {
		return err
	}
	if config.memory, err = loadClusterMemory(&config, listeners.client.Addr(), listeners.inheritedIDs); err != nil {
		return err
	}
	if listeners.predecessor == nil {
		config.memory.acquireFiles()
	}
	if config.Pollers, err = startPollers(ctx, config.CoreCount); err != nil {
		return err
	}
	defer config.Pollers.Close()
	config.OutputBudget = newOutputBudget(memory.LimitHeap(memory.ReadLimitBytes() * heapLimitPercent / 100))
	if config.CoreCount > 1 || tlsConfig != nil {
		// A cycle marks every watch and connection, and competes with the pollers meanwhile.
		// A host proxy, which has one core and listens without TLS, has few of both, and keeps a small heap.
		go memory.TuneCollector(ctx)
	}
	// The upstream connection outlives ctx, because draining calls need it.
	proxyCtx, stopProxy := context.WithCancel(context.WithoutCancel(ctx))
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	defer stopProxy()
	router := rpc.NewRouter()
	p := New(proxyCtx, router, config.Options)
	p.session.AwaitPredecessor()
	p.readFences = newReadFences()
	router.SetOutputBudget(p.options.OutputBudget)
	router.SetClusterID(func() uint64 { return p.status.Load().Header.ClusterID })
	gateway.RegisterHealth(router, p.CheckReady)
	// Most proxies never see an HTTP request, so they do not pay for the routes.
	getMux := sync.OnceValue(func() *http.ServeMux { return p.buildMux(router, config.EnablePprof) })
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { getMux().ServeHTTP(writer, request) })
	var getRevocations func() listener.Revocations
	if config.Security.TLS.TrustedCA != "" {
		getRevocations = p.revocations.followList(proxyCtx)
	}
	allowedHosts := append([]string{config.Listen}, config.AllowedHosts...)
	server := listener.NewServer(router, listener.Options{
		ServerOptions:  rpc.ServerOptions{Pollers: config.Pollers, OutputBudget: p.options.OutputBudget, Logger: config.Logger},
		TLSConfig:      tlsConfig,
		GetRevocations: getRevocations,
		HTTPHandler:    handler,
		ReadRoute:      gateway.RangeRoute,
		AllowedHosts:   allowedHosts,
	})

	waitGroup.Go(func() { p.Run(proxyCtx) })
	p.identity.waitForFirstToken(ctx)
	if listeners.predecessor != nil {
		if err := p.waitUntilReady(ctx); err != nil {
			return err
		}
		config.memory.acquireFiles()
		listeners.takeOver(&config)
	}
	getHealthServer().SetHandler(handler, allowedHosts)
	if p.revocations.waitForList(ctx) {
		p.serveClients(ctx, server, listeners, &config)
	}
	return nil
}

func (p *Proxy) serveClients(ctx context.Context, server *listener.Server, listeners *listenerSet, config *Config) {
	// Serve fails only when its listener is closed for a successor.
	go func() { _ = server.Serve(listeners.client) }()
	config.Logger.Info("serving clients", "address", config.Listen)
	if listener.GetSocketPath(config.Listen) == "" {
		go server.DetectOverload(ctx, nil, func() { p.reportOverload(ctx) })
	}
	go memory.CollapsePages()
	successors := make(chan net.Conn, 1)
	removeSecretFile := p.superviseLockCalls()
	if listeners.waitForPredecessor(ctx) {
		p.inheritWrites(listeners.predecessor != nil)
		p.bindings.RestoreBindings(p.options.getRecordPath() + ".bindings")
		if listeners.predecessor != nil {
			// It could write the files until the takeover.
			p.memory.acquireFiles()
		}
		go func() {
			if successor := listeners.waitForSuccessor(config, &p.successorCount); successor != nil {
				successors <- successor
			}
		}()
	}
	drainCtx, stopDrain := context.WithCancel(context.WithoutCancel(ctx))
	defer stopDrain()
	stopWaiting := context.AfterFunc(ctx, func() {
		defer stopDrain()
		// The clients of a Unix socket have no other proxy.
		if listener.GetSocketPath(config.Listen) == "" {
			p.isDraining.Store(true)
			server.GetRPCServer().DrainConnections(drainCtx, drainStreamInterval, maxDrainDuration)
		}
	})
	select {
	case successor := <-successors:
		stopWaiting()
		stopDrain()
		p.memory.releaseFiles()
		p.handOver(ctx, server, successor, config.LingerDuration)
	case <-drainCtx.Done():
	}
	p.successorCount.Add(1)
	p.memory.releaseFiles()
	p.locks.BeginDrain()
	// A proxy can start as soon as the client listener is closed, and then needs the control socket too.
	closeListeners(listeners.control)
	// The timeout covers a failover.
	server.Drain(unavailableTimeout)
	if p.locks.Shutdown() {
		removeSecretFile()
	}
}

// newOutputBudget leaves most of the memory for requests, watches and garbage. Any separate call must fit.
func newOutputBudget(heapLimitBytes int64) *budget.Budget {
	return budget.New(int(min(max(heapLimitBytes/10, 4*separateCallBytes), budget.DefaultLimitBytes)))
}

// startPollers gives each of several cores a poller thread. One core needs no thread of its own.
func startPollers(ctx context.Context, coreCount int) (*reactor.Group, error) {
	if coreCount <= 1 {
		return reactor.StartGroup(nil)
	}
	return reactor.StartGroup(eventloop.NewThreads(ctx, eventloop.ThreadOptions{CoreCount: coreCount, PollerCount: coreCount}))
}

func (p *Proxy) buildMux(router *rpc.Router, enablePprof bool) *http.ServeMux {
	mux := http.NewServeMux()
	gateway.Register(mux, grpcbridge.NewLocalConn(router), p.options.OutputBudget, p.options.CoreCount, p.CheckReady)
	mux.Handle("GET /metrics", p.buildMetricsHandler())
	if enablePprof {
		mux.Handle(listener.PprofPath, listener.NewPprofHandler())
	}
	return mux
}
