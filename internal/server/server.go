package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
	"quorate/internal/platform/memory"
	"quorate/internal/platform/progress"
	"quorate/internal/platform/version"
	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/service/admin"
	"quorate/internal/service/gateway"
	"quorate/internal/service/lock"
	"quorate/internal/service/monitor"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/storage/datadir"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/storage/wal"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/peer"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// drainTimeout bounds the wait for unary calls at shutdown.
const drainTimeout = time.Second

// server holds the parts of a running replica process.
type server struct {
	locks        *lock.Service
	config       Config
	peerOptions  peer.Options
	clientTLS    *tls.Config
	tlsFiles     []tlsFiles
	coreCount    int
	outputBudget *budget.Budget
	threads      *eventloop.Threads
	pollers      *reactor.Group
	reserveHeap  func() memory.Reservation
	reservation  memory.Reservation
	progress     *progress.Tracker
	healthServer *listener.HealthServer
	transport    *peer.Transport
	replica      *replica.Replica
	// store is that of replica, or nil until it is open.
	store atomic.Pointer[mvcc.Store]
	// membershipRecord belongs to the consensus stage once the replica is open.
	membershipRecord membershipRecord
	// syncLatency exists before the replica that reports to it.
	syncLatency monitor.Histogram
}

// Run serves until ctx ends, and then hands leadership over, drains the clients and returns nil.
// It returns early after a disk error, divergence or the member's removal.
func Run(ctx context.Context, config Config) error {
	if err := config.validateFlags(); err != nil {
		return err
	}
	config.MemoryLimitBytes = cmp.Or(config.MemoryLimitBytes, memory.ReadLimitBytes())
	if err := config.fitMemoryLimit(); err != nil {
		return err
	}
	// runMember raises GOMAXPROCS.
	coreCount := config.limitCoreCount(runtime.GOMAXPROCS(0))
	reserveHeap := sync.OnceValue(func() memory.Reservation {
		return memory.RequestHugePages(config.getReservedHeapBytes())
	})
	for {
		s := &server{
			config: config, coreCount: coreCount, outputBudget: budget.New(int(config.getOutputBytes())),
			reserveHeap: reserveHeap, progress: progress.NewTracker(config.Logger),
		}
		switch err := s.runMember(ctx); {
		case errors.Is(err, errClusterErased):
			config.Logger.Warn("leaving the cluster to find or form another", "reason", errClusterErased)
		case errors.Is(err, replica.ErrReopenNeeded):
			config.Logger.Info("closing the client port to load a snapshot from the disk", "reason", err)
			if err := s.replica.DropState(); err != nil {
				return fmt.Errorf("drop the former state: %w", err)
			}
			waitForFreeHeap(ctx, &config)
			if ctx.Err() != nil {
				return nil
			}
		default:
			return err
		}
	}
}

// waitForFreeHeap waits for the end of the responses and views that still refer to parts of a dropped state.
func waitForFreeHeap(ctx context.Context, config *Config) {
	// timeout exceeds the time for which a response to a proxy stays parked.
	const timeout = 15 * time.Second
	// The closed replica's log and buffers may remain, and the next one needs its own.
	maxBytes := (config.getHeapLimitBytes() - config.getMaxStateBytes()) / 2
	if liveBytes := memory.WaitUntilHeapBelow(ctx, maxBytes, timeout); liveBytes > maxBytes && ctx.Err() == nil {
		config.Logger.Warn("the former state is still in memory, so loading the snapshot may exceed the memory limit",
			"liveBytes", liveBytes, "expectedBytes", maxBytes)
	}
}

// CheckConfig finds the errors of Run that depend on no data directory, and returns the members of a new cluster.
func CheckConfig(config Config) (seeds raft.Membership, err error) {
	if err := config.validateFlags(); err != nil {
		return nil, err
	}
	config.MemoryLimitBytes = cmp.Or(config.MemoryLimitBytes, memory.ReadLimitBytes())
	if err := config.fitMemoryLimit(); err != nil {
		return nil, err
	}
	s := &server{config: config}
	if s.peerOptions, err = config.buildPeerOptions(); err != nil {
		return nil, err
	}
	return s.peerOptions.Seeds, s.loadTLS()
}

// runMember serves under one identity, until the replica stops.
func (s *server) runMember(ctx context.Context) (err error) {
	config := s.config
	if s.peerOptions, err = config.buildPeerOptions(); err != nil {
		return err
	}
	s.peerOptions.Progress = s.progress
	if err := s.loadTLS(); err != nil {
		return err
	}
	directory, err := datadir.Create(config.DataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := cmp.Or(checkDivergenceMarker(config.DataDirectory), s.loadIdentity(directory), s.loadMembershipRecord()); err != nil {
		return err
	}
	healthListener, err := listener.ListenForHealthChecks(config.ListenHealth)
	if err != nil {
		return err
	}
	s.healthServer = listener.StartHealthServer(healthListener)
	defer s.healthServer.Close()
	peerListener, err := reactor.ListenTCP(config.ListenPeer)
	if err != nil {
		return fmt.Errorf("--listen-peer: %w", err)
	}
	if s.transport, err = peer.NewTransport(peerListener, s.peerOptions); err != nil {
		return errors.Join(err, peerListener.Close())
	}
	defer s.transport.Close()
	// A port that is in use is reported before an identity is saved or data is loaded.
	clientListener, err := s.listenForClients()
	if err != nil {
		return err
	}
	clientListener.Close()
	config.Logger.Info("starting", "version", version.GetRelease(), "name", config.Name,
		"dataDirectory", config.DataDirectory, "peerAddress", s.peerOptions.PeerAddress)

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.reservation = s.reserveHeap()
	memory.LimitHeap(config.getCollectorLimitBytes())
	go memory.LimitGarbage(ctx, config.getCollectorTargetBytes(), config.getCollectorLimitBytes())
	go memory.TuneCollectorForStore(ctx, s.getStoreBytes)
	if config.QuotaBytes+config.HistoryBytes > maxEmptyReservationBytes {
		go s.reservation.CollapseGrowth(ctx)
	}
	s.threads = s.newThreads(context.WithoutCancel(ctx))
	defer s.threads.Close()
	if s.pollers, err = reactor.StartGroup(s.threads); err != nil {
		return err
	}
	defer s.pollers.Close()
	identity := s.peerOptions.Identity
	if identity.ClusterID == 0 {
		if identity, err = s.discoverIdentity(ctx); errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil {
			return fmt.Errorf("discover identity: %w", err)
		}
	}
	if err := s.openReplica(identity); err != nil {
		return err
	}
	if err := s.checkSeeds(identity, s.replica.SummarizeLog().Membership); err != nil {
		return errors.Join(err, s.replica.Close())
	}
	s.store.Store(s.replica.GetMachine().GetStore())
	defer s.store.Store(nil)
	go memory.PrefaultHeap(ctx, s.reservation, s.getUnusedHistoryBytes)
	go s.detectErasedCluster(ctx, cancel)
	if err := s.serveClients(ctx); err != nil || !errors.Is(context.Cause(ctx), errClusterErased) {
		return recordDivergence(config.DataDirectory, err)
	}
	return cmp.Or(s.leaveErasedCluster(directory), errClusterErased)
}

func (s *server) getStoreBytes() int64 {
	if store := s.store.Load(); store != nil {
		return store.GetSizes().AllocatedBytes
	}
	return 0
}

func (s *server) getUnusedHistoryBytes() (byteCount int64, isServing bool) {
	usedBytes := s.replica.GetMachine().GetStore().GetSizes().HistoryBytes
	return max(s.config.HistoryBytes-usedBytes, 0), s.replica.IsAvailable()
}

func (s *server) openReplica(identity raft.Identity) error {
	defer s.progress.StartTask(admin.TaskStarting, 0).Finish()
	witness, err := wal.OpenWitness(s.config.WitnessDirectory, s.config.DataDirectory)
	if err != nil {
		return err
	}
	s.membershipRecord.selectCluster(identity)
	snapshotOptions := snapshot.Options{
		MinimizesMemory: s.config.hasSmallMemory(), ObserveLoad: s.prefaultForLoad, Progress: s.progress,
	}
	walOptions := replica.ComputeWALLimits(s.config.SnapshotLogBytes)
	walOptions.MaxRecoveredBytes = s.config.getMaxRecoveredBytes()
	s.replica, err = replica.Open(replica.Config{
		ClusterID:             identity.ClusterID,
		MemberID:              identity.MemberID,
		InitialMembership:     identity.Membership,
		InitialCommitBound:    identity.CommitBound.MergeWith(s.membershipRecord.CommitBound),
		FS:                    vfs.OS,
		DataDirectory:         s.config.DataDirectory,
		Witness:               witness,
		Transport:             s.transport,
		Zone:                  s.config.Zone,
		LeaderZone:            s.config.LeaderZone,
		Logger:                s.config.Logger,
		ElectionTimeout:       s.config.ElectionTimeout,
		MinServedVersion:      peer.MinClusterVersion,
		UseLeaderLease:        s.config.UseLeaderLease,
		HistoryBytes:          s.config.HistoryBytes,
		QuotaBytes:            s.config.QuotaBytes,
		MaxHistoryExcessBytes: s.config.getMaxHistoryExcessBytes(),
		RetainedLogBytes:      s.config.getRetainedLogBytes(),
		MaxInflightBytes:      s.config.getMaxInflightBytes(),
		MaxPendingBytes:       s.config.getMaxPendingBytes(),
		SnapshotLogBytes:      s.config.SnapshotLogBytes,
		WAL:                   walOptions,
		Snapshots:             snapshotOptions,
		MaxStateBytes:         s.config.getMaxStateBytes() - s.config.getSpareBytes(),
		InstallReserveBytes:   s.config.getInstallReserveBytes(),
		ObserveSync:           s.syncLatency.Observe,
		ObserveInstall:        memory.ScheduleRelease,
		ObserveMembership:     s.recordMembership,
		HasNewerPeer:          s.transport.HasNewerPeer,
	})
	return err
}

// prefaultForLoad covers a snapshot, and an estimate of its indexes and of the log after it.
func (s *server) prefaultForLoad(snapshotBytes int64) {
	const maxExtraBytes = 1 << 30
	s.reservation.StartPrefault(snapshotBytes + min(snapshotBytes/2, maxExtraBytes))
}

func (s *server) listenForClients() (net.Listener, error) {
	clientListener, err := reactor.ListenTCP(s.config.ListenClient)
	if err != nil {
		return nil, fmt.Errorf("--listen-client: %w", err)
	}
	return clientListener, nil
}

func (s *server) newClientServer(router *rpc.Router, mux *http.ServeMux, checkRemoteAccess func() error, getRevocations func() listener.Revocations) *listener.Server {
	allowedHosts := append([]string{s.peerOptions.ClientAddress}, s.config.AllowedHosts...)
	s.healthServer.SetHandler(mux, allowedHosts)
	return listener.NewServer(router, listener.Options{
		ServerOptions:     rpc.ServerOptions{Pollers: s.pollers, OutputBudget: s.outputBudget, Logger: s.config.Logger},
		TLSConfig:         s.clientTLS,
		HTTPHandler:       mux,
		ReadRoute:         gateway.RangeRoute,
		AllowedHosts:      allowedHosts,
		GetRevocations:    getRevocations,
		CheckRemoteAccess: checkRemoteAccess,
	})
}

func (s *server) checkRemoteAccess() error {
	if s.config.requiresAuth() && !s.replica.GetMachine().GetAuthState().IsEnabled {
		return errors.New("quorate: this replica has no --trusted-ca-file, so it refuses other machines until `quorate auth enable` has run on its own")
	}
	return nil
}

// serveClients opens the client port only now, so that clients try another replica while this one loads its data.
func (s *server) serveClients(ctx context.Context) error {
	clientListener, err := s.listenForClients()
	if err != nil {
		return errors.Join(err, s.replica.Close())
	}
	router, mux := rpc.NewRouter(), http.NewServeMux()
	clusterID := s.replica.GetStatus().ClusterID
	router.SetClusterID(func() uint64 { return clusterID })
	closeServices := s.registerServices(router, mux)
	defer closeServices()
	clientServer := s.newClientServer(router, mux, s.checkRemoteAccess, func() listener.Revocations { return s.replica.GetMachine().GetAuthState() })

	// The replica outlives ctx, because draining calls need it.
	replicaCtx, stopReplica := context.WithCancel(context.WithoutCancel(ctx))
	ctx, beginShutdown := context.WithCancel(ctx)
	var tasks errgroup.Group
	tasks.Go(func() error {
		defer beginShutdown()
		defer s.locks.StopRetries()
		return s.replica.Run(replicaCtx, s.transport, s.threads)
	})
	tasks.Go(func() error {
		defer beginShutdown()
		return clientServer.Serve(clientListener)
	})
	s.transport.Start(peerHandler{s.replica})
	tasks.Go(func() error {
		err := s.raiseToMinVersion(ctx)
		if err != nil {
			beginShutdown()
		}
		return err
	})
	go s.publishMember(ctx)
	go s.publishSettings(ctx)
	go clientServer.DetectOverload(ctx, s.replica.HasRenewalBacklog, s.replica.ReportOverload)
	status := s.replica.GetStatus()
	s.config.Logger.Info("serving clients", "address", s.config.ListenClient,
		"cluster", fmt.Sprintf("%x", status.ClusterID), "member", fmt.Sprintf("%x", status.MemberID))

	<-ctx.Done()
	s.config.Logger.Info("shutting down")
	s.locks.BeginDrain()
	s.replica.HandOverLeadership()
	clientServer.Drain(drainTimeout)
	s.locks.Shutdown()
	stopReplica()
	return tasks.Wait()
}

// newThreads leaves a quarter of the cores to the replica's loops, and at most one each.
// Two cores are shared by all loops, because one poller would leave most of the second idle.
func (s *server) newThreads(ctx context.Context) *eventloop.Threads {
	pollerCount := max(s.coreCount*3/4, s.coreCount-replica.LoopCount, min(s.coreCount, 2))
	return eventloop.NewThreads(ctx, eventloop.ThreadOptions{
		CoreCount: s.coreCount, PollerCount: pollerCount, ServiceLoopCount: replica.LoopCount, IsPinned: s.config.PinThreads && pollerCount > 1,
	})
}

// publishMember keeps this replica's name and client address in the membership current.
func (s *server) publishMember(ctx context.Context) {
	for clock.SleepUnlessDone(ctx, 100*time.Millisecond) {
		if !s.replica.IsAvailable() {
			continue
		}
		status := s.replica.GetStatus()
		member, isMember := status.Membership.FindMember(status.MemberID)
		if isMember && member.Name == s.config.Name && member.ClientAddress == s.peerOptions.ClientAddress {
			return
		}
		update := member
		update.ClientAddress = s.peerOptions.ClientAddress
		// A replacement takes the name when its predecessor has been removed.
		if !slices.ContainsFunc(status.Membership, func(other raft.Member) bool { return other.Name == s.config.Name }) {
			update.Name = s.config.Name
		}
		if !isMember || update == member {
			continue
		}
		// An empty peer address keeps the one that a concurrent update may set.
		update.PeerAddress = ""
		if _, err := s.replica.ChangeMembership(ctx, raft.MembershipChange{Kind: raft.ChangeUpdate, Member: update}); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot publish the name and client address", "error", err)
		}
	}
}

// publishSettings keeps this replica's zone and --spare-delay in the membership current.
// It waits for the end of an upgrade, because a leader of release 0.4 would drop them.
func (s *server) publishSettings(ctx context.Context) {
	settings := raft.Member{ID: s.replica.GetStatus().MemberID, Zone: s.config.Zone}
	if s.config.IsSpare {
		settings.SpareDelay = s.config.SpareDelay
	}
	for clock.SleepUnlessDone(ctx, 100*time.Millisecond) {
		if !s.replica.IsAvailable() || s.replica.GetMachine().GetVersion() < fsm.VersionCoordination {
			continue
		}
		membership, _ := s.replica.GetMembersAndLeader()
		member, isMember := membership.FindMember(settings.ID)
		if !isMember {
			continue
		}
		if member.ApplySettings(settings) == member {
			return
		}
		_, err := s.replica.ChangeMembership(ctx, raft.MembershipChange{Kind: raft.ChangeSettings, Member: settings})
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot publish --zone and --spare", "error", err)
		}
	}
}

// peerHandler adapts a replica to peer.Handler.
type peerHandler struct {
	*replica.Replica
}

func (h peerHandler) GetMembership() (raft.Membership, uint64) {
	appliedIndex := h.GetStatus().AppliedIndex
	return h.GetCommittedMembership(), appliedIndex
}
