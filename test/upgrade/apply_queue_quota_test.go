package upgrade

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/state/quota"
)

// applyQueueQuotaScenario runs a work queue with transfers, and with quotas on it and on its dead letters.
func (l *logRecorder) applyQueueQuotaScenario() {
	r := &coordinationRecorder{logRecorder: l, successCounts: map[command.Kind]int{}}
	for _, limit := range []quota.Limit{
		{Prefix: []byte("q/"), LimitBytes: 1200}, {Prefix: []byte("q/dead/"), LimitBytes: 400},
		{Prefix: []byte("failed/"), LimitBytes: 200},
	} {
		l.applyCommand(fsm.BuildQuotaCommand(l.caller, limit))
	}
	name := []byte("q")
	l.applyRandomEntries(func() {
		switch l.random.IntN(16) {
		case 0:
			r.applyCounted(command.KindSubmit, &coordinationpb.SubmitRequest{
				Name: name, Items: []*coordinationpb.Item{{Id: l.drawKey()}}, MaxAttempts: 1,
				DeadLetterPrefix: []byte("failed/"),
			})
		case 1:
			worker := r.drawContender(name)
			r.applyCounted(command.KindTransfer, &coordinationpb.TransferRequest{
				Key: worker.Key, Lease: worker.Lease, Token: worker.Token, NewLease: 1 + l.random.Int64N(6),
			})
		case 2:
			deletion := &pb.DeleteRangeRequest{Key: []byte("q/dead/"), RangeEnd: append([]byte("q/dead/"), l.drawKey()...)}
			put := &pb.PutRequest{Key: []byte("q/result"), Value: make([]byte, l.random.IntN(300))}
			r.applyCounted(command.KindTxn, &pb.TxnRequest{Success: []*pb.RequestOp{
				{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}},
				{Request: &pb.RequestOp_RequestPut{RequestPut: put}},
			}})
		default:
			r.applyQueueCommand()
		}
	})
	r.requireSuccesses(command.KindSubmit, command.KindComplete)
	r.requireSuccesses(command.KindTransfer, command.KindTransfer)
}
