package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"weak"

	"quorate/internal/platform/memory"
	"quorate/internal/raft"
	"quorate/internal/server"
	"quorate/internal/service/archive"
	"quorate/internal/service/backup"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/storage/datadir"
	"quorate/internal/storage/objectstore"
	"quorate/internal/transport/listener"
)

// standbyServer is the part of `quorate serve --standby-of` that precedes the promotion.
type standbyServer struct {
	standby *archive.Standby
	target  backup.Target
	logger  *slog.Logger
	// promotions holds the requests that wait for the goroutine that owns standby.
	promotions chan pendingPromotion
}

type pendingPromotion struct {
	standbyRequest
	conn net.Conn
}

// runStandby returns when the data directory holds a cluster, which it may do from the start, or when ctx ends.
// It returns at once if memberName is that of another member.
func runStandby(ctx context.Context, location, memberName string, config server.Config) error {
	// A wrong flag must not wait for the promotion.
	seeds, err := server.CheckConfig(config)
	if err != nil {
		return err
	}
	if memberName != "" && memberName != config.Name {
		if !slices.ContainsFunc(seeds, func(seed raft.Member) bool { return seed.Name == memberName }) {
			return fmt.Errorf("--cluster has no entry for --standby-member %q", memberName)
		}
		return nil
	}
	store, err := objectstore.Open(location)
	if err != nil {
		return fmt.Errorf("--standby-of: %w", err)
	}
	formerStore, err := serveUntilPromoted(ctx, location, store, seeds, config)
	if err == nil && formerStore.Value() != nil {
		// The replica loads its own copy.
		memory.WaitUntilCollected(ctx, formerStore)
	}
	return err
}

func serveUntilPromoted(
	ctx context.Context, location string, store objectstore.Store, seeds raft.Membership, config server.Config,
) (formerStore weak.Pointer[mvcc.Store], err error) {
	s := &standbyServer{
		standby:    archive.NewStandby(store, config.Logger),
		target:     backup.Target{Name: config.Name, DataDirectory: config.DataDirectory, Seeds: seeds},
		logger:     config.Logger,
		promotions: make(chan pendingPromotion),
	}
	requestListener, releaseDirectory, err := listenInEmptyDirectory(config.DataDirectory)
	if requestListener == nil {
		if err == nil {
			s.logger.Warn("ignoring --standby-of, because the data directory holds a cluster")
		}
		return formerStore, err
	}
	defer releaseDirectory()
	healthListener, err := listener.ListenForHealthChecks(config.ListenHealth)
	if err != nil {
		return formerStore, err
	}
	defer serveMetrics(healthListener, append(config.AllowedHosts, config.ListenHealth), s.standby.RegisterMetrics).Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go memory.TuneCollector(ctx)
	go s.acceptRequests(ctx, requestListener)
	s.logger.Info("standing by", "dataDirectory", config.DataDirectory)
	for {
		promotion, isRequested := s.followUntilRequest(ctx)
		if !isRequested {
			return formerStore, nil
		}
		options := restoreOptions{target: s.target, revision: promotion.Revision, restoreDelay: promotion.RestoreDelay}
		options.record = backup.ReadRestoreRecord(location, config.DataDirectory)
		machine, err := s.preparePromotion(ctx, promotion, &options)
		if err != nil {
			s.logger.Warn("refused a promotion", "reason", err)
			s.sendResponse(promotion.conn, standbyResponse{Error: err.Error()})
			continue
		}
		releaseDirectory()
		return weak.Make(machine.GetStore()), s.completePromotion(ctx, promotion, &options, machine)
	}
}

// listenInEmptyDirectory locks the data directory until releaseDirectory, which also empties it again.
// The listener is nil if the directory has the identity of a cluster's member. Any other content is an error,
// because a replica would ignore it and form an empty cluster.
func listenInEmptyDirectory(path string) (_ net.Listener, releaseDirectory func(), _ error) {
	lock, err := datadir.Create(path)
	if err != nil {
		return nil, nil, err
	}
	// The socket of a killed standby remains.
	if err := os.Remove(filepath.Join(path, standbySocketName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, errors.Join(err, lock.Close())
	}
	if identity, err := lock.LoadIdentity(); err == nil && identity.ClusterID != 0 {
		return nil, nil, lock.Close()
	}
	if err := datadir.CheckEmpty(path); err != nil {
		return nil, nil, errors.Join(
			fmt.Errorf("--standby-of: %w; use an empty one, or omit that flag if this is a cluster's member", err), lock.Close())
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	requestListener, err := net.Listen("unix", getStandbySocketPath(directory))
	if err == nil {
		err = os.Chmod(getStandbySocketPath(directory), 0o600)
	}
	if err != nil {
		return nil, nil, errors.Join(err, directory.Close(), lock.Close())
	}
	return requestListener, sync.OnceFunc(func() {
		requestListener.Close()
		directory.Close()
		lock.Close()
	}), nil
}

func (s *standbyServer) acceptRequests(ctx context.Context, requestListener net.Listener) {
	for {
		conn, err := requestListener.Accept()
		if err != nil {
			return
		}
		go s.handleRequest(ctx, conn)
	}
}

func (s *standbyServer) handleRequest(ctx context.Context, conn net.Conn) {
	var request standbyRequest
	switch err := json.NewDecoder(conn).Decode(&request); {
	case err != nil:
		conn.Close()
	case request.Promotion == nil:
		s.sendResponse(conn, standbyResponse{})
	case s.standby.GetStatus().ClusterID == 0:
		// The request would interrupt the loading of a base.
		s.standby.RetryBases()
		s.sendResponse(conn, standbyResponse{Error: "the standby has no state yet"})
	default:
		select {
		case s.promotions <- pendingPromotion{request, conn}:
		case <-ctx.Done():
			conn.Close()
		}
	}
}

// sendResponse adds the status, and closes conn.
func (s *standbyServer) sendResponse(conn net.Conn, response standbyResponse) {
	defer conn.Close()
	response.StandbyStatus = s.standby.GetStatus()
	if response.ClusterID != 0 {
		response.FormerClusterID = formatID(response.ClusterID)
	}
	if err := json.NewEncoder(conn).Encode(response); err != nil {
		s.logger.Warn("cannot answer `quorate standby`", "error", err)
	}
}

func (s *standbyServer) followUntilRequest(ctx context.Context) (_ pendingPromotion, isRequested bool) {
	followCtx, stopFollowing := context.WithCancel(ctx)
	var following sync.WaitGroup
	following.Go(func() { s.standby.FollowArchive(followCtx) })
	defer following.Wait()
	defer stopFollowing()
	select {
	case promotion := <-s.promotions:
		return promotion, true
	case <-ctx.Done():
		return pendingPromotion{}, false
	}
}

// preparePromotion makes every check after whose failure the standby continues.
func (s *standbyServer) preparePromotion(
	ctx context.Context, promotion pendingPromotion, options *restoreOptions,
) (*fsm.Machine, error) {
	if err := options.checkRestoreDelay(); err != nil {
		return nil, err
	}
	machine, err := s.standby.PreparePromotion(ctx, *promotion.Promotion, s.target.Seeds)
	if err != nil {
		return nil, err
	}
	if err := datadir.CheckEmpty(s.target.DataDirectory, standbySocketName); err != nil {
		return nil, err
	}
	if _, err := options.chooseLockPolicy(machine); err != nil {
		return nil, err
	}
	revision, err := backup.ResolveRevision(machine.GetStore().GetRevision(), options.revision, time.Now(), options.record)
	if err != nil {
		return nil, err
	}
	return machine, backup.CheckRevision(machine, revision)
}

func (s *standbyServer) completePromotion(
	ctx context.Context, promotion pendingPromotion, options *restoreOptions, machine *fsm.Machine,
) error {
	status := s.standby.GetStatus()
	s.logger.Warn("audit", "action", "standby.promote", "uid", os.Geteuid(), "formerCluster", formatID(status.ClusterID),
		"revision", status.Revision, "completeTime", status.CompleteTime,
		"force", promotion.Promotion.IsForced, "acceptDataLoss", promotion.Promotion.AcceptsDataLoss)
	var warnings strings.Builder
	// A signal must not leave an interrupted restore.
	result, err := options.writeState(context.WithoutCancel(ctx), machine, &warnings)
	response := standbyResponse{Restored: result, Warnings: warnings.String()}
	if err != nil {
		response.Error = err.Error()
	}
	s.sendResponse(promotion.conn, response)
	return err
}
