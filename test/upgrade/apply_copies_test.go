package upgrade

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
)

// applyCopyScenario takes the copies of large values past the limits of an entry, of the history and of the quota.
func (l *logRecorder) applyCopyScenario() {
	const workerCount, valueBytes = 40, 1 << 20
	l.applyCommand(l.machine.BuildLimitsCommand(fsm.MemoryLimits{QuotaBytes: 4 << 20, HistoryBytes: 2 << 20}))
	name := []byte("q")
	for leaseID := int64(1); leaseID <= workerCount; leaseID++ {
		l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 100})
		l.applyRequest(command.KindClaim, &coordinationpb.ClaimRequest{Name: name, Lease: leaseID})
	}
	item := &coordinationpb.Item{Id: []byte("x"), Value: make([]byte, valueBytes)}
	l.applyRequest(command.KindSubmit, &coordinationpb.SubmitRequest{
		Name: name, Items: []*coordinationpb.Item{item}, MaxAttempts: workerCount,
	})
	for leaseID := int64(1); leaseID <= workerCount; leaseID++ {
		if leaseID%20 == 1 {
			l.beginEntry(time.Millisecond)
		}
		group := &coordinationpb.AcquireAllRequest{Lease: workerCount, Value: make([]byte, valueBytes/32)}
		for index := range 4 {
			group.Resources = append(group.Resources, &coordinationpb.Resource{Name: fmt.Append(nil, leaseID, "-", index)})
		}
		l.applyRequest(command.KindAcquireAll, group)
		l.applyRequest(command.KindDelete, &pb.DeleteRangeRequest{Key: formatContenderKey(name, leaseID)})
		fmt.Fprintln(l.digest, l.machine.GetHash())
	}
}
