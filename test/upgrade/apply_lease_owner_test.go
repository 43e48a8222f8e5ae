package upgrade

import (
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
)

// applyLeaseOwnerScenario lets users with partly common keys use each other's leases.
func (l *logRecorder) applyLeaseOwnerScenario() {
	l.beginEntry(0)
	userNames := []string{"a", "b", "c", auth.RootName}
	var changes []auth.Change
	for _, name := range userNames {
		permission := auth.Permission{Type: authpb.Permission_WRITE, Key: []byte(name), End: []byte{name[0] + 2}}
		changes = append(changes,
			auth.Change{Operation: auth.AddUser, User: name}, auth.Change{Operation: auth.AddRole, Role: name},
			auth.Change{Operation: auth.GrantRole, User: name, Role: name},
			auth.Change{Operation: auth.GrantPermission, Role: name, Permission: permission})
	}
	for _, change := range append(changes, auth.Change{Operation: auth.Enable, SigningKey: []byte("key")}) {
		l.applyEncoded(command.KindAuthChange, change.Encode())
	}
	for range 1000 {
		l.caller = auth.Identity{Name: userNames[l.random.IntN(len(userNames))]}
		leaseID, key := 1+l.random.Int64N(4), []byte{'a' + byte(l.random.IntN(4))}
		switch l.random.IntN(3) {
		case 0:
			l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 60})
		case 1:
			l.applyRequest(command.KindPut, &pb.PutRequest{Key: key, Lease: leaseID})
		default:
			l.applyRequest(command.KindLeaseRevoke, &pb.LeaseRevokeRequest{ID: leaseID})
		}
		l.recordState()
	}
}
