package upgrade

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
)

// applyOverloadScenario grants, renews and breaks leases during overloads, which outlast the deferral of their expiry.
func (l *logRecorder) applyOverloadScenario() {
	const leaseCount, periodSeconds, overloadSeconds = 200, 70, 30
	l.applyRandomEntries(func() {
		leaseID := 1 + l.random.Int64N(leaseCount)
		switch choice := l.random.IntN(20); {
		case choice == 0 && int(l.machine.GetLogTime().Seconds())%periodSeconds < overloadSeconds:
			l.applyEncoded(command.KindReportOverload, nil)
		case choice == 1:
			request := &coordinationpb.BreakRequest{Name: l.drawKey(), Force: true}
			request.Token = l.machine.GetStore().GetUncommitted(request.Name).CreateRevision
			l.applyRequest(command.KindBreak, request)
		case choice < 8:
			l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 1 + l.random.Int64N(40)})
		case choice < 16:
			l.applyRequest(command.KindPut, &pb.PutRequest{Key: l.drawKey(), Lease: leaseID})
		default:
			l.applyRequest(command.KindLeaseRenew, &pb.LeaseKeepAliveRequest{ID: leaseID})
		}
	})
}
