package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/version"
	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/transport/rpc"
)

const (
	// backupRole permits Snapshot and nothing else.
	backupRole = "quorate-backup"
	// snapshotMessageBytes stays below every gRPC client's default limit.
	snapshotMessageBytes = 256 << 10
	// maxConcurrentBackups bounds the slabs that slow backup clients keep from the garbage collector.
	maxConcurrentBackups = 2
)

var errTooManyBackups = status.Errorf(codes.ResourceExhausted, "etcdserver: too many requests: the replica already serves its limit of %d backups", maxConcurrentBackups)

// RegisterMaintenance adds etcd's Maintenance service and the usage methods to router.
func RegisterMaintenance(router *rpc.Router, backend *Backend) {
	MeasureTrafficMethod.RegisterHandler(router, backend.measureTraffic)
	SetQuotaMethod.RegisterHandler(router, backend.setQuota)
	ListQuotasMethod.RegisterHandler(router, backend.listQuotas)
	MeasureStorageMethod.RegisterHandler(router, backend.measureStorage)
	pb.RegisterMaintenanceServer(router, &maintenanceService{
		backend: backend, backupSlots: make(chan struct{}, maxConcurrentBackups),
		backupMemory: backupMemory{limitBytes: backend.options.QuotaBytes, stallTimeout: backupStallTimeout, backups: map[*activeBackup]struct{}{}},
	})
}

type maintenanceService struct {
	pb.UnsafeMaintenanceServer
	backend      *Backend
	backupSlots  chan struct{}
	backupMemory backupMemory
}

// authorizeDiagnosticCall is authorizeUser, except that an unverified
// replica answers too: operators ask it what it is waiting for.
func (b *Backend) authorizeDiagnosticCall(ctx context.Context) error {
	if b.replica.IsVerified() {
		return b.authorizeUser(ctx)
	}
	_, err := b.confirmCaller(rpc.GetCallInfo(ctx))
	return err
}

// CheckRootAccess returns nil if auth is disabled or the caller has the root role. It uses
// the local auth state, so that diagnostics work without a quorum.
func (b *Backend) CheckRootAccess(info rpc.CallInfo) error {
	caller, err := b.resolveCaller(info)
	if err == nil && caller.User != nil && !caller.User.IsRoot() {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// DescribeProblem says why the replica cannot serve consistent requests, or returns "".
func (b *Backend) DescribeProblem() string {
	switch replicaStatus := b.replica.GetStatus(); {
	case replicaStatus.IsDiskStalled:
		return "the disk is stalled: a write has not completed within the election timeout"
	case replicaStatus.WaitReason != "":
		return replicaStatus.WaitReason
	case replicaStatus.LeaderID == 0:
		return rpctypes.ErrNoLeader.Error()
	case !replicaStatus.IsVerified:
		return "catching up with the leader, because the disk is not known to be current"
	case !replicaStatus.IsAvailable:
		return "no read barrier has succeeded recently"
	}
	return ""
}

func (s *maintenanceService) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	if err := s.backend.authorizeDiagnosticCall(ctx); err != nil {
		return nil, err
	}
	replicaStatus, sizes := s.backend.replica.GetStatus(), s.backend.store.GetSizes()
	dataBytes := s.backend.machine.GetDataBytes()
	member, _ := replicaStatus.Membership.FindMember(replicaStatus.MemberID)
	response := &pb.StatusResponse{
		Header:           s.backend.newHeader(0),
		Version:          version.EtcdAPI,
		DbSize:           max(sizes.AllocatedBytes, dataBytes),
		DbSizeInUse:      dataBytes,
		DbSizeQuota:      s.backend.options.QuotaBytes,
		Leader:           uint64(replicaStatus.LeaderID),
		RaftIndex:        replicaStatus.CommitIndex,
		RaftTerm:         replicaStatus.Term,
		RaftAppliedIndex: replicaStatus.AppliedIndex,
		IsLearner:        member.IsLearner,
		DowngradeInfo:    &pb.DowngradeInfo{},
	}
	if problem := s.backend.DescribeProblem(); problem != "" {
		response.Errors = append(response.Errors, problem)
	}
	for _, alarm := range s.listAlarms() {
		response.Errors = append(response.Errors, fmt.Sprintf("memberID:%d alarm:%v", alarm.MemberID, alarm.Alarm))
	}
	return response, nil
}

// listAlarms derives alarms from the current state. There is no CORRUPT alarm: a diverged replica exits.
func (s *maintenanceService) listAlarms() []*pb.AlarmMember {
	if !s.backend.IsOverQuota() {
		return nil
	}
	return []*pb.AlarmMember{{MemberID: s.backend.memberID, Alarm: pb.AlarmType_NOSPACE}}
}

// Alarm accepts a deactivation and deactivates nothing, because an alarm ends with its cause.
func (s *maintenanceService) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	var err error
	if request.Action == pb.AlarmRequest_GET {
		err = s.backend.authorizeUser(ctx)
	} else {
		_, err = s.backend.confirmRoot(ctx)
	}
	if err != nil {
		return nil, err
	}
	response := &pb.AlarmResponse{Header: s.backend.newHeader(0)}
	switch request.Action {
	case pb.AlarmRequest_GET:
		if request.Alarm != pb.AlarmType_CORRUPT {
			response.Alarms = s.listAlarms()
		}
	case pb.AlarmRequest_DEACTIVATE:
	default:
		return nil, status.Error(codes.Unimplemented, "alarms follow from the state and cannot be activated")
	}
	return response, nil
}

// Defragment does nothing, because memory is reclaimed continuously.
func (s *maintenanceService) Defragment(ctx context.Context, _ *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	if _, err := s.backend.confirmRoot(ctx); err != nil {
		return nil, err
	}
	return &pb.DefragmentResponse{Header: s.backend.newHeader(0)}, nil
}

func (s *maintenanceService) Downgrade(ctx context.Context, _ *pb.DowngradeRequest) (*pb.DowngradeResponse, error) {
	if _, err := s.backend.confirmRoot(ctx); err != nil {
		return nil, err
	}
	return nil, status.Error(codes.Unimplemented, "Quorate has no downgrade procedure")
}

func (s *maintenanceService) Hash(ctx context.Context, _ *pb.HashRequest) (*pb.HashResponse, error) {
	response, err := s.HashKV(ctx, &pb.HashKVRequest{})
	return &pb.HashResponse{Header: response.GetHeader(), Hash: response.GetHash()}, err
}

// HashKV hashes the keys that exist at a revision. Unlike etcd's hash, it does not depend on compaction.
func (s *maintenanceService) HashKV(ctx context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	if _, err := s.backend.confirmRoot(ctx); err != nil {
		return nil, err
	}
	response := &pb.HashKVResponse{CompactRevision: s.backend.store.GetCompactRevision()}
	read := s.backend.newLargeRead(rpc.GetCallInfo(ctx), func() bool { return ctx.Err() != nil })
	defer read.releaseMemory()
	read.waitForCore()
	err := read.runQuery(func(query *fsm.Query) (err error) {
		response.Hash, response.HashRevision, err = query.HashKeys(max(request.Revision, 0), read.buildBudget(maxBufferedResponseBytes))
		return err
	})
	response.Header = s.backend.newHeader(0)
	return response, err
}

func (s *maintenanceService) MoveLeader(ctx context.Context, request *pb.MoveLeaderRequest) (_ *pb.MoveLeaderResponse, err error) {
	logOutcome := s.backend.beginAudit(ctx, "member.moveLeader", describeMemberID(raft.MemberID(request.TargetID)))
	defer func() { logOutcome(err) }()
	if _, err := s.backend.confirmRoot(ctx); err != nil {
		return nil, err
	}
	switch err := s.backend.replica.TransferLeadership(ctx, raft.MemberID(request.TargetID)); {
	case errors.Is(err, raft.ErrNotLeader):
		return nil, rpctypes.ErrGRPCNotLeader
	case errors.Is(err, raft.ErrBadTransferee):
		return nil, rpctypes.ErrGRPCBadLeaderTransferee
	default:
		return &pb.MoveLeaderResponse{Header: s.backend.newHeader(0)}, convertError(err)
	}
}

// Snapshot streams a backup file that holds every write acknowledged before the call.
func (s *maintenanceService) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) (err error) {
	logOutcome := s.backend.beginAudit(stream.Context(), "snapshot.save")
	defer func() { logOutcome(err) }()
	if caller, err := s.backend.confirmCall(stream.Context()); err != nil {
		return err
	} else if !caller.user.IsRoot() && !caller.user.HasRole(backupRole) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	select {
	case s.backupSlots <- struct{}{}:
		defer func() { <-s.backupSlots }()
	default:
		return errTooManyBackups
	}
	captured, err := s.backend.replica.CaptureSnapshot(stream.Context())
	if err != nil {
		return convertError(err)
	}
	backup, err := s.backupMemory.admitBackup(stream.Context(), snapshot.GetStreamSize(captured))
	if err != nil {
		return err
	}
	defer s.backupMemory.releaseBackup(backup)
	err = snapshot.Write(&snapshotSender{stream: stream, backup: backup, header: s.backend.newHeader(0), remainingBytes: backup.imageBytes}, captured)
	if errors.Is(err, errBackupStalled) {
		return errBackupStalled
	}
	return err
}

// snapshotSender turns writes into the messages of a Snapshot call.
type snapshotSender struct {
	stream         pb.Maintenance_SnapshotServer
	backup         *activeBackup
	header         *pb.ResponseHeader
	remainingBytes int64
}

func (s *snapshotSender) Write(data []byte) (int, error) {
	for blob := range slices.Chunk(data, snapshotMessageBytes) {
		s.remainingBytes -= int64(len(blob))
		response := &pb.SnapshotResponse{Header: s.header, RemainingBytes: uint64(s.remainingBytes), Blob: blob, Version: version.EtcdAPI}
		stream := s.stream
		if err := s.backup.sendMessage(func() error { return stream.Send(response) }); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
