package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/service/gateway"
	"quorate/internal/service/monitor"
	"quorate/internal/service/node"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/datadir"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/peer"
	"quorate/internal/transport/rpc"
)

const (
	// waitReportDelay is longer than a discovery that waits for nothing.
	waitReportDelay = time.Second
	waitLogInterval = 5 * time.Second
)

var errClusterErased = errors.New("before this replica received an entry, every member's disk was erased, or a member joined another cluster")

// detectErasedCluster handles replicas that are erased in turn. The first ones join the cluster of
// the last, and then wait for entries that no disk holds. Had all been erased at once, they would have formed a new cluster.
// It also ends a new cluster that a member has refused in favor of an existing one, because the first election needs that member.
// That holds after a restart too, or the cluster would stay ready for that member's next loss of its disk.
func (s *server) detectErasedCluster(ctx context.Context, stopServer context.CancelCauseFunc) {
	if hasQuarantinedFiles(s.config.DataDirectory) {
		return
	}
	for clock.SleepUnlessDone(ctx, waitReportDelay) {
		log := s.replica.SummarizeLog()
		hasCommitted := log.CommitBound.IsAbove(0, 0)
		if (s.peerOptions.HasData && hasCommitted) || log.LastIndex > 0 {
			return
		}
		canNeverElect := s.transport.HasMemberInOtherCluster
		if hasCommitted {
			canNeverElect = s.transport.AreAllMembersEmpty
		}
		if !s.replica.HasLeader() && canNeverElect() {
			stopServer(errClusterErased)
		}
	}
}

// hasQuarantinedFiles reports whether dataDirectory holds damaged files, which may be all that remains of committed entries.
func hasQuarantinedFiles(dataDirectory string) bool {
	paths, _ := fs.Glob(os.DirFS(dataDirectory), "*/*.damaged")
	return len(paths) > 0
}

// leaveErasedCluster removes the identity and the WAL of the stopped replica, unless an entry has arrived after all.
func (s *server) leaveErasedCluster(directory *datadir.Directory) error {
	if s.replica.SummarizeLog().LastIndex > 0 {
		return nil
	}
	if err := os.RemoveAll(filepath.Join(directory.Path, replica.WALDirectoryName)); err != nil {
		return err
	}
	return directory.RemoveIdentity()
}

// loadIdentity sets the Identity and HasData of peerOptions. The identity stays zero if it must be discovered.
func (s *server) loadIdentity(directory *datadir.Directory) error {
	hasFiles := func(subdirectory string) bool {
		entries, _ := os.ReadDir(filepath.Join(directory.Path, subdirectory))
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() != "lost+found" })
	}
	s.peerOptions.HasData = hasFiles(replica.WALDirectoryName) || hasFiles(replica.SnapshotDirectoryName)
	s.peerOptions.SupportedVersion, s.peerOptions.SaveIdentity = uint32(fsm.NewestVersion), directory.SaveIdentity
	identity, err := directory.LoadIdentity()
	switch {
	case errors.Is(err, datadir.ErrIdentityDamaged):
		s.config.Logger.Warn("identity file is damaged; discovering the identity again")
	case err != nil:
		return fmt.Errorf("load identity: %w", err)
	case identity.PromisedVersion > s.peerOptions.SupportedVersion:
		return fmt.Errorf("data directory %s needs cluster version %d, but this release supports at most %d", directory.Path, identity.PromisedVersion, fsm.NewestVersion)
	case identity.ClusterID == 0 && hasFiles("member/wal"):
		return fmt.Errorf("data directory %s is etcd's, whose files Quorate cannot read: run that etcd and copy its keys with `quorate import`", directory.Path)
	case identity.ClusterID != 0 && identity.Name != s.config.Name:
		return fmt.Errorf("data directory %s belongs to member %q, but --name is %q", directory.Path, identity.Name, s.config.Name)
	default:
		s.peerOptions.Identity = identity
	}
	if identity.ClusterID != 0 {
		// An identity without a log may be all that remains of committed entries.
		s.peerOptions.HasData = true
		return nil
	}
	s.peerOptions.SaveSightings, s.peerOptions.SightingsPath = directory.SaveSightings, directory.GetSightingsPath()
	s.peerOptions.Sightings, err = directory.LoadSightings()
	return err
}

// checkSeeds refuses a --cluster that contradicts the data. membership is the latest one in the log.
func (s *server) checkSeeds(identity raft.Identity, membership raft.Membership) error {
	seeds := s.peerOptions.Seeds
	// The list of a cluster that has shrunk to one member stays valid.
	if len(seeds) > 1 && len(identity.Membership) == 1 && len(membership) == 1 {
		return fmt.Errorf("--cluster lists %d members, but data directory %s belongs to a cluster of only %s, which cannot grow. "+
			"To keep its data, run `quorate snapshot restore` from that directory into an empty one, with this --cluster. "+
			"Otherwise empty the directory, or remove the other members from --cluster", len(seeds), s.config.DataDirectory, s.config.Name)
	}
	if len(seeds) == 1 && len(membership) > 1 {
		peers := slices.DeleteFunc(slices.Clone(membership), func(member raft.Member) bool {
			return member.ID == identity.MemberID || member.Name == "" || member.Name == s.config.Name
		})
		return fmt.Errorf("%s is one of %d members, but --cluster names no other, so it would form a second cluster after a loss of its disk: pass --cluster %s",
			s.config.Name, len(membership), peer.FormatSeeds(slices.Concat(seeds, peers)))
	}
	return nil
}

// discoverIdentity asks the peers. If that takes long, the log and the client port say why.
func (s *server) discoverIdentity(ctx context.Context) (raft.Identity, error) {
	var waitReason atomic.Pointer[error]
	var waitServer *listener.Server
	waitLog, startTime := rate.Sometimes{Interval: waitLogInterval}, clock.ReadMonotonic()
	var serving errgroup.Group
	identity, err := s.transport.Discover(ctx, func(reason error) {
		if clock.ReadMonotonic()-startTime < waitReportDelay {
			return
		}
		waitLog.Do(func() { s.config.Logger.Warn("waiting to join a cluster", "reason", reason) })
		waitReason.Store(new(fmt.Errorf("%s %s: %w", s.config.Name, outcome.WaitingToJoinText, reason)))
		if waitServer != nil {
			return
		}
		// After an error, the next round tries again, and serveClients reports it in the end.
		if clientListener, err := s.listenForClients(); err == nil {
			waitServer = s.newWaitServer(func(context.Context) error { return *waitReason.Load() })
			serving.Go(func() error { return waitServer.Serve(clientListener) })
		}
	})
	if waitServer != nil {
		waitServer.Drain(drainTimeout)
	}
	// Serve has released the port when it returns.
	return identity, errors.Join(err, serving.Wait())
}

// newWaitServer answers health checks, Status and MemberList with the error of
// getReason, and all other calls so that etcd's client tries another endpoint.
func (s *server) newWaitServer(getReason gateway.ReadinessCheck) *listener.Server {
	router, mux := rpc.NewRouter(), http.NewServeMux()
	gateway.RegisterHealth(router, getReason)
	router.HandleUnknown(func(method string) rpc.StreamHandler {
		if method == pb.Maintenance_Status_FullMethodName || method == pb.Cluster_MemberList_FullMethodName {
			return rpc.NewRefusingHandler(status.Error(codes.Unavailable, getReason(context.Background()).Error()))
		}
		return rpc.NewRefusingHandler(node.ErrUnverified)
	})
	gateway.Register(mux, grpcbridge.NewLocalConn(router), s.outputBudget, 1, getReason)
	monitor.RegisterWaitingUI(mux, getReason)
	return s.newClientServer(router, mux, nil, nil)
}
