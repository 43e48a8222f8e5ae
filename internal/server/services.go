package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/service/admin"
	"quorate/internal/service/api"
	"quorate/internal/service/binding"
	"quorate/internal/service/gateway"
	"quorate/internal/service/lock"
	"quorate/internal/service/monitor"
	"quorate/internal/service/node"
	"quorate/internal/service/watch"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire/lockcallpb"
)

// registerServices adds every gRPC service and HTTP path of the client port, and returns their cleanup.
func (s *server) registerServices(router *rpc.Router, mux *http.ServeMux) (closeServices func()) {
	backend := api.NewBackend(node.New(s.replica, node.Options{
		QuotaBytes:      s.config.QuotaBytes,
		RequestLimits:   s.config.RequestLimits,
		ElectionTimeout: s.config.ElectionTimeout,
		TokenTTL:        s.config.TokenTTL,
		RequiresAuth:    s.config.requiresAuth(),
		Logger:          s.config.Logger,
		CoreCount:       s.coreCount,
		OutputBudget:    s.outputBudget,
	}))
	localConn := grpcbridge.NewLocalConn(router)
	checkReady := func(ctx context.Context) error { return s.checkReady(ctx, backend) }

	api.RegisterKV(router, backend)
	api.RegisterLease(router, backend)
	watchCtx, stopWatches := context.WithCancel(context.Background())
	watchHub := api.RegisterWatch(watchCtx, router, backend, watch.Options{
		StallTimeout:     s.config.WatchStallTimeout,
		ProgressInterval: s.config.WatchProgressInterval,
		Limits:           s.config.getWatchLimits(),
		Logger:           s.config.Logger,
	})
	api.RegisterAuth(router, backend)
	backend.Admin.RegisterMaintenance(router)
	backend.Admin.RegisterTasks(router, s.progress.DescribeTasks, s.transport.FetchTasks)
	backend.Admin.RegisterVersion(router, s.transport, s.listCertificates)
	backend.Admin.RegisterCluster(router, admin.ClusterOptions{
		HasClientTLS: s.clientTLS != nil, HasPeerTLS: s.config.PeerTLS.IsEnabled(), FindClientAddress: s.transport.FindClientAddress,
		ListUnreachableVoters: s.transport.ListUnreachableVoters,
	})
	router.SetOutputBudget(s.outputBudget)
	s.locks = lock.Register(router, localConn, s.outputBudget, backend.Access.IssueRootToken)
	s.locks.RegisterBreak(router, s.config.Logger, backend.Access.GetUserName)
	s.locks.RegisterWithdraw(router, backend.Access.VerifyReceipt)
	rpc.RegisterMethod(router, lockcallpb.LockCalls_Leave_FullMethodName, backend.LeaveLockCalls)
	binding.Register(watchCtx, router, localConn, s.config.Logger)
	gateway.RegisterHealth(router, checkReady)

	gateway.Register(mux, localConn, s.outputBudget, s.coreCount, checkReady)
	monitor.Register(router, mux, monitor.Sources{
		Replica: s.replica, Backend: backend, WatchHub: watchHub, SyncLatency: &s.syncLatency,
		Peers: s.transport, LocalConn: localConn, ListCertificates: s.listCertificates, QuotaBytes: s.config.QuotaBytes,
	})
	// monitor.Register measures the raw handlers that precede it, and the duration of a wait is no latency.
	s.locks.RegisterWaitingCalls(router, uint64(s.replica.GetStatus().MemberID))
	go s.dropFormerLockCalls(watchCtx, backend)
	if s.config.EnablePprof {
		mux.Handle(listener.PprofPath, requireRoot(backend, listener.NewPprofHandler()))
	}
	s.serveTrustRequests(watchCtx)
	return stopWatches
}

// dropFormerLockCalls does not wait for a check of the readiness, which may never come.
func (s *server) dropFormerLockCalls(ctx context.Context, backend *api.Backend) {
	const retryInterval = 100 * time.Millisecond
	for s.checkReady(ctx, backend) != nil {
		if !clock.SleepUnlessDone(ctx, retryInterval) {
			return
		}
	}
}

// checkReady takes a read barrier, unless it is certain to wait, or the replica counts as down.
// A replica is not ready while the Lock calls of its earlier process wait.
func (s *server) checkReady(ctx context.Context, backend *api.Backend) error {
	err := errors.New("not ready")
	if s.replica.HasLeader() && s.replica.IsVerified() && !s.replica.GetStatus().IsDiskStalled {
		if err = s.replica.WaitForReadBarrier(ctx); err == nil {
			err = backend.DropFormerLockCalls(ctx, s.locks.GetProcessSecret())
		}
		if err == nil {
			return nil
		}
	}
	if problem := backend.Node.DescribeProblem(); problem != "" {
		return fmt.Errorf("%w: %s", err, problem)
	}
	return err
}

// requireRoot admits only the root role to next while auth is enabled.
func requireRoot(backend *api.Backend, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := backend.Access.CheckRootAccess(gateway.GetCallInfo(request)); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
