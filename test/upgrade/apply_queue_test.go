package upgrade

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
)

// applyQueueScenario mixes the commands of a work queue, a barrier and a counter with plain writes of their keys.
func (l *logRecorder) applyQueueScenario() {
	r := &coordinationRecorder{logRecorder: l, successCounts: map[command.Kind]int{}}
	l.applyRandomEntries(r.applyQueueCommand)
	const minSuccessCount = 20
	for kind := command.KindSubmit; kind <= command.KindAdd; kind++ {
		if count := r.successCounts[kind]; count < minSuccessCount {
			l.t.Errorf("%d commands of kind %d succeeded, expected at least %d", count, kind, minSuccessCount)
		}
	}
}

func (r *coordinationRecorder) applyQueueCommand() {
	name := []byte("q")
	leaseID := 1 + r.random.Int64N(6)
	itemKey := fmt.Appendf(nil, "q/items/%s", r.drawKey())
	switch choice := r.random.IntN(200); {
	case choice == 0:
		r.deleteManyItems(name)
	case choice < 5:
		r.applyCounted(command.KindPut, &pb.PutRequest{Key: itemKey, Lease: leaseID})
	case choice < 15:
		r.applyCounted(command.KindDelete, &pb.DeleteRangeRequest{Key: itemKey})
	case choice < 50:
		r.applyCounted(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 3})
	case choice < 90:
		item := &coordinationpb.Item{Id: r.drawKey(), Value: r.drawKey(), Priority: r.random.Int32N(3)}
		r.applyCounted(command.KindSubmit, &coordinationpb.SubmitRequest{
			Name: name, Items: []*coordinationpb.Item{item}, MaxAttempts: 2, SinceRevision: max(r.drawRevision(), 0),
		})
	case choice < 160:
		r.applyWorkerCommands(name, leaseID)
	case choice < 190:
		var generation uint64
		record, _, _ := r.machine.GetStore().GetLatest([]byte("b/open"))
		_, _ = fmt.Sscan(string(record.Value), &generation) // An absent key counts as 0.
		r.applyCounted(command.KindArrive, &coordinationpb.ArriveRequest{
			Name: []byte("b"), Generation: generation, Participant: r.drawKey(), ParticipantCount: 5,
		})
	default:
		r.applyCounted(command.KindAdd, &coordinationpb.AddRequest{Key: r.drawKey(), Delta: r.random.Int64N(9) - 4})
	}
}

// applyWorkerCommands claims an item, and may complete or release it.
func (r *coordinationRecorder) applyWorkerCommands(name []byte, leaseID int64) {
	var claim coordinationpb.ClaimResponse
	request := &coordinationpb.ClaimRequest{Name: name, Lease: leaseID, ChecksLossRevision: leaseID%2 == 0}
	if proto.Unmarshal(r.applyCounted(command.KindClaim, request), &claim) != nil || claim.Job == nil {
		return
	}
	worker := claim.Contender
	switch r.random.IntN(3) {
	case 0:
		r.applyCounted(command.KindComplete, &coordinationpb.CompleteRequest{
			Key: worker.Key, Lease: leaseID, Token: worker.Token, ItemRevision: claim.Job.ItemRevision,
			ClaimNext: r.drawChance(2),
		})
	case 1:
		r.applyCounted(command.KindRelease, &coordinationpb.ReleaseRequest{
			Key: worker.Key, Lease: leaseID, Token: worker.Token, IsUnused: r.drawChance(3),
		})
	}
}

// deleteManyItems starts a sweep.
func (r *coordinationRecorder) deleteManyItems(name []byte) {
	const batchCount, batchLength = 9, 128
	for batch := range batchCount {
		request := &coordinationpb.SubmitRequest{Name: name}
		for index := range batchLength {
			request.Items = append(request.Items, &coordinationpb.Item{Id: fmt.Append(nil, batch*batchLength+index)})
		}
		r.applyCounted(command.KindSubmit, request)
	}
	r.applyCounted(command.KindDelete, &pb.DeleteRangeRequest{Key: []byte("q/4"), RangeEnd: []byte("q/items/h")})
}
