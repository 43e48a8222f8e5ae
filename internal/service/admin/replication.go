package admin

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/service/node"
	"quorate/internal/wire/replicationpb"
)

const (
	// followInterval is the pause of a FollowLog stream that has reached the end of the log.
	followInterval = 50 * time.Millisecond
	// maxConcurrentFollowers bounds the WAL reads and the buffers of the FollowLog streams.
	maxConcurrentFollowers = 8
)

var errTooManyFollowers = status.Errorf(codes.ResourceExhausted,
	"etcdserver: too many requests: the replica already serves its limit of %d archivers", maxConcurrentFollowers)

// replicationService serves the followers outside Raft. A base counts toward the limits of backups.
type replicationService struct {
	replicationpb.UnsafeReplicationServer
	*maintenanceService
	followerSlots chan struct{}
}

// authorizeBackup takes a read barrier, and admits the roles that may read all data.
func (s *Service) authorizeBackup(ctx context.Context) error {
	caller, err := s.access.ConfirmCall(ctx)
	if err == nil && !caller.User.IsRoot() && !caller.User.HasRole(backupRole) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

func (s *replicationService) authorizeFollower(ctx context.Context, clusterID uint64) error {
	if err := s.authorizeBackup(ctx); err != nil {
		return err
	}
	if clusterID != 0 && clusterID != s.node.ClusterID {
		return status.Errorf(codes.FailedPrecondition,
			"quorate: the archive belongs to cluster %x, but the replica to cluster %x", clusterID, s.node.ClusterID)
	}
	return nil
}

// FollowLog repeats the authorization, and so the barrier, in each round. A replica without a quorum therefore sends nothing.
func (s *replicationService) FollowLog(
	request *replicationpb.FollowLogRequest, stream replicationpb.Replication_FollowLogServer,
) error {
	if request.IsProbe {
		return s.answerProbe(request, stream)
	}
	ctx := stream.Context()
	logOutcome := s.audit.BeginAction(ctx, "archive.followLog")
	barrierTime := clock.ReadMonotonic()
	err := s.authorizeFollower(ctx, request.ClusterId)
	logOutcome(err)
	if err != nil {
		return err
	}
	select {
	case s.followerSlots <- struct{}{}:
		defer func() { <-s.followerSlots }()
	default:
		return errTooManyFollowers
	}
	position, err := s.findStartPosition(request)
	for err == nil {
		if position, err = s.sendAppliedEntries(stream, position, barrierTime); err == nil {
			clock.SleepUntilTick(ctx, followInterval)
			barrierTime = clock.ReadMonotonic()
			err = s.authorizeBackup(ctx)
		}
	}
	return err
}

// answerProbe sends no data, so it is not audited.
func (s *replicationService) answerProbe(request *replicationpb.FollowLogRequest, stream replicationpb.Replication_FollowLogServer) error {
	if err := s.authorizeFollower(stream.Context(), request.ClusterId); err != nil {
		return err
	}
	return stream.Send(&replicationpb.LogBatch{
		ClusterId:        s.node.ClusterID,
		After:            &replicationpb.LogPosition{Index: s.node.Replica.GetAppliedIndex()},
		UnixMicroseconds: clock.ReadWallTime().UnixMicro(),
	})
}

// findStartPosition must follow a read barrier.
func (s *replicationService) findStartPosition(request *replicationpb.FollowLogRequest) (raft.Position, error) {
	appliedIndex := s.node.Replica.GetAppliedIndex()
	if expected := request.After.Decode(); expected.Index != 0 {
		if expected.Index > appliedIndex {
			return expected, newOtherLogError(expected)
		}
		position, err := s.node.Replica.ReadPosition(expected.Index)
		switch {
		case err == nil && position != expected:
			return expected, newOtherLogError(expected)
		case err == nil:
			return position, nil
		case !request.AcceptsGap:
			return expected, newUnavailableEntryError(expected.Index, err)
		}
	}
	position, err := s.node.Replica.ReadPosition(appliedIndex)
	if err != nil {
		return position, status.Error(codes.Unavailable, "quorate: the replica is installing a snapshot")
	}
	return position, nil
}

func newOtherLogError(position raft.Position) error {
	return status.Errorf(codes.FailedPrecondition,
		"quorate: the cluster's log lacks the archived entry %d of term %d, so it was rolled back; use a new archive",
		position.Index, position.Term)
}

func newUnavailableEntryError(index uint64, err error) error {
	return status.Errorf(codes.OutOfRange, "quorate: read entry %d: %v", index, err)
}

// sendAppliedEntries sends one or more batches, and returns the position of the last entry.
func (s *replicationService) sendAppliedEntries(
	stream replicationpb.Replication_FollowLogServer, position raft.Position, barrierTime time.Duration,
) (raft.Position, error) {
	appliedIndex := s.node.Replica.GetAppliedIndex()
	for {
		batch := &replicationpb.LogBatch{ClusterId: s.node.ClusterID, After: replicationpb.EncodePosition(position)}
		if position.Index < appliedIndex {
			entries, err := s.node.Replica.ReadAppliedEntries(position.Index, appliedIndex)
			if err != nil {
				return position, newUnavailableEntryError(position.Index+1, err)
			}
			batch.Entries = replicationpb.EncodeEntries(entries)
			position = replicationpb.GetLastPosition(batch.After, batch.Entries).Decode()
			if authState := s.node.Machine.GetAuthState(); authState.IsEnabled {
				batch.AuthSettingsHashes = map[uint64]uint64{authState.Version: authState.GetSettingsHash()}
			}
		}
		batch.AppliedLogTimeNanoseconds = int64(s.node.Machine.GetLogTime())
		batch.IsCurrent = position.Index == appliedIndex
		batch.BarrierAgeNanoseconds = int64(clock.ReadMonotonic() - barrierTime)
		if err := stream.Send(batch); err != nil || batch.IsCurrent {
			return position, err
		}
	}
}

// ReadBase streams a base that holds every write acknowledged before the call.
func (s *replicationService) ReadBase(
	request *replicationpb.ReadBaseRequest, stream replicationpb.Replication_ReadBaseServer,
) (err error) {
	ctx := stream.Context()
	logOutcome := s.audit.BeginAction(ctx, "archive.readBase")
	defer func() { logOutcome(err) }()
	if err := s.authorizeFollower(ctx, request.ClusterId); err != nil {
		return err
	}
	releaseSlot, err := s.takeBackupSlot()
	if err != nil {
		return err
	}
	defer releaseSlot()
	base, err := s.node.Replica.CaptureBase(ctx)
	if err != nil {
		return node.ConvertError(err)
	}
	index, revision := base.Index, base.Revision
	return s.sendBackup(ctx, base.Outgoing, func(data []byte, remainingBytes int64) error {
		return stream.Send(&replicationpb.BasePart{Index: index, Revision: revision, Data: data, RemainingBytes: remainingBytes})
	})
}
