package cli

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// refusingMaintenance counts the Snapshot calls, which time out as on a replica without a quorum.
type refusingMaintenance struct {
	pb.MaintenanceClient
	callCount int
}

func (m *refusingMaintenance) Snapshot(context.Context, *pb.SnapshotRequest, ...grpc.CallOption) (pb.Maintenance_SnapshotClient, error) {
	m.callCount++
	return nil, rpctypes.ErrGRPCTimeout
}

func TestBackupTriesEveryEndpointAfterTimeout(t *testing.T) {
	const endpointCount = 3
	refusing := &refusingMaintenance{}
	_, err := failoverMaintenance{MaintenanceClient: refusing, endpointCount: endpointCount}.Snapshot(t.Context(), &pb.SnapshotRequest{})
	if !errors.Is(err, rpctypes.ErrGRPCTimeout) || refusing.callCount < endpointCount {
		t.Fatalf("Snapshot returned %v after %d calls, expected the refusal after at least %d", err, refusing.callCount, endpointCount)
	}
}
