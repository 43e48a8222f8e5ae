package admin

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
	"quorate/internal/service/largeread"
	"quorate/internal/service/node"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire/replicationpb"
)

const (
	// backupRole permits Snapshot and the Replication service, and nothing else.
	backupRole = "quorate-backup"
	// snapshotMessageBytes stays below every gRPC client's default limit.
	snapshotMessageBytes = 256 << 10
	// maxConcurrentBackups bounds the slabs that slow backup clients keep from the garbage collector.
	maxConcurrentBackups = 2
)

var errTooManyBackups = status.Errorf(codes.ResourceExhausted, "etcdserver: too many requests: the replica already serves its limit of %d backups", maxConcurrentBackups)

// RegisterMaintenance adds etcd's Maintenance service, the Replication service and the usage methods to router.
func (s *Service) RegisterMaintenance(router *rpc.Router) {
	MeasureTrafficMethod.RegisterHandler(router, s.measureTraffic)
	SetQuotaMethod.RegisterHandler(router, s.setQuota)
	ListQuotasMethod.RegisterHandler(router, s.listQuotas)
	MeasureStorageMethod.RegisterHandler(router, s.measureStorage)
	maintenance := &maintenanceService{
		Service: s, backupSlots: make(chan struct{}, maxConcurrentBackups),
		backupMemory: backupMemory{limitBytes: s.node.Options.QuotaBytes, stallTimeout: backupStallTimeout, backups: map[*activeBackup]struct{}{}},
	}
	pb.RegisterMaintenanceServer(router, maintenance)
	replicationpb.RegisterReplicationServer(router, &replicationService{
		maintenanceService: maintenance, followerSlots: make(chan struct{}, maxConcurrentFollowers),
	})
}

type maintenanceService struct {
	pb.UnsafeMaintenanceServer
	*Service
	backupSlots  chan struct{}
	backupMemory backupMemory
}

func (s *maintenanceService) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	if err := s.access.AuthorizeDiagnosticCall(ctx); err != nil {
		return nil, err
	}
	replicaStatus, sizes := s.node.Replica.GetStatus(), s.node.Store.GetSizes()
	dataBytes := s.node.Machine.GetDataBytes()
	member, _ := replicaStatus.Membership.FindMember(replicaStatus.MemberID)
	response := &pb.StatusResponse{
		Header:           s.node.NewHeader(0),
		Version:          version.EtcdAPI,
		DbSize:           max(sizes.AllocatedBytes, dataBytes),
		DbSizeInUse:      dataBytes,
		DbSizeQuota:      s.node.Options.QuotaBytes,
		Leader:           uint64(replicaStatus.LeaderID),
		RaftIndex:        replicaStatus.CommitIndex,
		RaftTerm:         replicaStatus.Term,
		RaftAppliedIndex: replicaStatus.AppliedIndex,
		IsLearner:        member.IsLearner,
		DowngradeInfo:    &pb.DowngradeInfo{},
	}
	if problem := s.node.DescribeProblem(); problem != "" {
		response.Errors = append(response.Errors, problem)
	}
	for _, alarm := range s.listAlarms() {
		response.Errors = append(response.Errors, fmt.Sprintf("memberID:%d alarm:%v", alarm.MemberID, alarm.Alarm))
	}
	return response, nil
}

// listAlarms derives alarms from the current state. There is no CORRUPT alarm: a diverged replica exits.
func (s *maintenanceService) listAlarms() []*pb.AlarmMember {
	if !s.node.IsOverQuota() {
		return nil
	}
	return []*pb.AlarmMember{{MemberID: s.node.MemberID, Alarm: pb.AlarmType_NOSPACE}}
}

// Alarm accepts a deactivation and deactivates nothing, because an alarm ends with its cause.
func (s *maintenanceService) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	var err error
	if request.Action == pb.AlarmRequest_GET {
		err = s.access.AuthorizeUser(ctx)
	} else {
		_, err = s.access.ConfirmRoot(ctx)
	}
	if err != nil {
		return nil, err
	}
	response := &pb.AlarmResponse{Header: s.node.NewHeader(0)}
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
	if _, err := s.access.ConfirmRoot(ctx); err != nil {
		return nil, err
	}
	return &pb.DefragmentResponse{Header: s.node.NewHeader(0)}, nil
}

func (s *maintenanceService) Downgrade(ctx context.Context, _ *pb.DowngradeRequest) (*pb.DowngradeResponse, error) {
	if _, err := s.access.ConfirmRoot(ctx); err != nil {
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
	if _, err := s.access.ConfirmRoot(ctx); err != nil {
		return nil, err
	}
	response := &pb.HashKVResponse{CompactRevision: s.node.Store.GetCompactRevision()}
	read := s.largeReads.NewRead(rpc.GetCallInfo(ctx), func() bool { return ctx.Err() != nil })
	defer read.ReleaseMemory()
	read.WaitForCore()
	err := read.RunQuery(func(query *fsm.Query) (err error) {
		response.Hash, response.HashRevision, err = query.HashKeys(max(request.Revision, 0), read.BuildBudget(largeread.MaxBufferedResponseBytes))
		return err
	})
	response.Header = s.node.NewHeader(0)
	return response, err
}

func (s *maintenanceService) MoveLeader(ctx context.Context, request *pb.MoveLeaderRequest) (_ *pb.MoveLeaderResponse, err error) {
	logOutcome := s.audit.BeginAction(ctx, "member.moveLeader", describeMemberID(raft.MemberID(request.TargetID)))
	defer func() { logOutcome(err) }()
	if _, err := s.access.ConfirmRoot(ctx); err != nil {
		return nil, err
	}
	switch err := s.node.Replica.TransferLeadership(ctx, raft.MemberID(request.TargetID)); {
	case errors.Is(err, raft.ErrNotLeader):
		return nil, rpctypes.ErrGRPCNotLeader
	case errors.Is(err, raft.ErrBadTransferee):
		return nil, rpctypes.ErrGRPCBadLeaderTransferee
	default:
		return &pb.MoveLeaderResponse{Header: s.node.NewHeader(0)}, node.ConvertError(err)
	}
}

// Snapshot streams a backup file that holds every write acknowledged before the call.
func (s *maintenanceService) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) (err error) {
	logOutcome := s.audit.BeginAction(stream.Context(), "snapshot.save")
	defer func() { logOutcome(err) }()
	if err := s.authorizeBackup(stream.Context()); err != nil {
		return err
	}
	releaseSlot, err := s.takeBackupSlot()
	if err != nil {
		return err
	}
	defer releaseSlot()
	captured, err := s.node.Replica.CaptureSnapshot(stream.Context())
	if err != nil {
		return node.ConvertError(err)
	}
	header := s.node.NewHeader(0)
	return s.sendBackup(stream.Context(), captured, func(blob []byte, remainingBytes int64) error {
		return stream.Send(&pb.SnapshotResponse{
			Header: header, RemainingBytes: uint64(remainingBytes), Blob: blob, Version: version.EtcdAPI,
		})
	})
}

func (s *maintenanceService) takeBackupSlot() (releaseSlot func(), _ error) {
	select {
	case s.backupSlots <- struct{}{}:
		return func() { <-s.backupSlots }, nil
	default:
		return nil, errTooManyBackups
	}
}

// sendPartFunc sends one message of a backup.
type sendPartFunc func(data []byte, remainingBytes int64) error

// sendBackup passes the file of captured to sendPart, within the limit of backupMemory.
func (s *maintenanceService) sendBackup(ctx context.Context, captured *snapshot.Outgoing, sendPart sendPartFunc) error {
	backup, err := s.backupMemory.admitBackup(ctx, captured.GetSize(snapshot.FormatBackup))
	if err != nil {
		return err
	}
	defer s.backupMemory.releaseBackup(backup)
	sender := &snapshotSender{sendPart: sendPart, backup: backup, remainingBytes: backup.imageBytes}
	err = captured.WriteStream(sender, snapshot.FormatBackup)
	if errors.Is(err, errBackupStalled) {
		return errBackupStalled
	}
	return err
}

// snapshotSender turns writes into the messages of a backup.
type snapshotSender struct {
	sendPart       sendPartFunc
	backup         *activeBackup
	remainingBytes int64
}

func (s *snapshotSender) Write(data []byte) (int, error) {
	for blob := range slices.Chunk(data, snapshotMessageBytes) {
		s.remainingBytes -= int64(len(blob))
		sendPart, remainingBytes := s.sendPart, s.remainingBytes
		if err := s.backup.sendMessage(func() error { return sendPart(blob, remainingBytes) }); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
