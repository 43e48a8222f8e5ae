package upgrade

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
)

// applyDeadlockedWaiterScenario frees a name whose set has a waiter before the key of a Mutex, and one after it.
func (l *logRecorder) applyDeadlockedWaiterScenario() {
	const leaseCount = 4
	name := []byte("job")
	l.beginEntry(0)
	for leaseID := int64(1); leaseID <= leaseCount; leaseID++ {
		l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 60})
	}
	l.applyRequest(command.KindAcquire, &coordinationpb.AcquireRequest{Name: name, Lease: 1})
	l.applyRequest(command.KindAcquireAny, &coordinationpb.AcquireAnyRequest{Names: [][]byte{name}, Lease: 2})
	l.applyRequest(command.KindPut, &pb.PutRequest{Key: []byte("job/3"), Lease: 3})
	l.applyRequest(command.KindAcquireAny, &coordinationpb.AcquireAnyRequest{Names: [][]byte{name}, Lease: 4})
	for _, leaseID := range []int64{1, 3} {
		l.applyRequest(command.KindLeaseRevoke, &pb.LeaseRevokeRequest{ID: leaseID})
		l.recordState()
	}
}
