package upgrade

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/command"
)

// applyHolderTTLScenario writes keys on leases with rising TTLs, the longest of which the state hash has if it held a lock.
func (l *logRecorder) applyHolderTTLScenario() {
	var leaseID int64
	l.applyRandomEntries(func() {
		leaseID++
		l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 10 + leaseID})
		put := &pb.PutRequest{Key: l.drawKey(), Lease: leaseID}
		switch l.random.IntN(4) {
		case 0:
			l.applyRequest(command.KindTxn, &pb.TxnRequest{
				Compare: []*pb.Compare{l.drawCompare()}, Failure: []*pb.RequestOp{wrapTxn(buildCreation(l.drawPut())), wrapPut(put)},
			})
		case 1:
			condition := []byte{byte(command.KindPut), byte(pb.Compare_CREATE), byte(pb.Compare_EQUAL), 0, 0}
			l.applyEncoded(command.KindConditionalWrite, append(condition, l.encodeRequest(put)...))
		case 2:
			put.Key = formatContenderKey(l.drawLockName(), leaseID)
			l.applyRequest(command.KindPut, put)
			l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: -leaseID, TTL: 11 + leaseID})
			l.applyRequest(command.KindPut, &pb.PutRequest{Key: put.Key, Lease: -leaseID})
		default:
			l.applyRequest(command.KindPut, put)
			l.applyRequest(command.KindDelete, l.drawDelete())
		}
	})
}
