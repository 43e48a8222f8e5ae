package upgrade

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
)

// applyAnonymousWaiterScenario enables auth while contenders without a user wait, and then ends each holder.
func (l *logRecorder) applyAnonymousWaiterScenario() {
	const leaseCount = 4
	l.beginEntry(0)
	for leaseID := int64(1); leaseID <= leaseCount; leaseID++ {
		l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 60})
		l.applyRequest(command.KindAcquire, &coordinationpb.AcquireRequest{Name: []byte("lock"), Lease: leaseID})
		l.applyRequest(command.KindAcquireAny,
			&coordinationpb.AcquireAnyRequest{Names: [][]byte{[]byte("a"), []byte("b")}, Lease: leaseID})
	}
	for _, change := range []auth.Change{
		{Operation: auth.AddUser, User: auth.RootName},
		{Operation: auth.GrantRole, User: auth.RootName, Role: auth.RootName},
		{Operation: auth.Enable, SigningKey: []byte("key")},
	} {
		l.applyEncoded(command.KindAuthChange, change.Encode())
	}
	l.caller = auth.Identity{Name: auth.RootName}
	for leaseID := int64(1); leaseID <= leaseCount; leaseID++ {
		l.applyRequest(command.KindLeaseRevoke, &pb.LeaseRevokeRequest{ID: leaseID})
		l.recordState()
	}
}
