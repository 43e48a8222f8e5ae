package upgrade

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
)

// applyReserveScenario adds waiting workers and arrivals while the data grows past the quota and its largest reserve.
func (l *logRecorder) applyReserveScenario() {
	const valueBytes = 1 << 20
	l.applyCommand(l.machine.BuildLimitsCommand(fsm.MemoryLimits{QuotaBytes: valueBytes, HistoryBytes: 2 << 20}))
	for leaseID := int64(1); leaseID <= fsm.MaxReserveBytes/valueBytes+3; leaseID++ {
		l.beginEntry(time.Millisecond)
		l.applyRequest(command.KindPut, &pb.PutRequest{Key: fmt.Append(nil, leaseID), Value: make([]byte, valueBytes)})
		l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 100})
		l.applyRequest(command.KindClaim, &coordinationpb.ClaimRequest{Name: []byte("q"), Lease: leaseID})
		l.applyRequest(command.KindArrive, &coordinationpb.ArriveRequest{
			Name: []byte("b"), Participant: fmt.Append(nil, leaseID), ParticipantCount: 100,
		})
		fmt.Fprintln(l.digest, l.machine.GetHash())
	}
}
