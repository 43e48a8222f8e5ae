package sim

import (
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/replica"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

const batchPrefix, batchEnd = "batch/", "batch0"

// batchKeys are written and deleted together. In mvcc.NewForSimulation, their deletion is pending for several steps and fills slabs.
var batchKeys = func() (keys []string) {
	for index := range 64 {
		keys = append(keys, fmt.Sprintf("%s%050d", batchPrefix, index))
	}
	return keys
}()

// sendBatchRequests changes batchKeys, compacts just after that change, and queries all replicas meanwhile.
func (w *worker) sendBatchRequests(n *node) {
	c, leaseID := w.cluster, w.lease.id
	revision := c.checker.history.getLastRevision()
	if c.checker.history.getVersion(batchKeys[0], revision).number == 0 {
		n.submitBatchPut(leaseID)
	} else {
		deletion := &pb.DeleteRangeRequest{Key: []byte(batchPrefix), RangeEnd: []byte(batchEnd)}
		request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}}}
		n.submitCommand("delete "+batchPrefix, command.KindTxn, request, func(o *operation) {
			if c.checker.history.getVersion(batchKeys[0], o.revision).number != 0 {
				reportViolation(checkerRevisions, "%s returned revision %d, at which the keys exist", o.description, o.revision)
			}
		})
	}
	n.submitWrite(&write{key: "key/0"})
	n.submitCommand(fmt.Sprint("compact at ", revision+2), command.KindCompact, &pb.CompactionRequest{Revision: revision + 2}, func(*operation) {})
	for _, reader := range c.nodes {
		for range 2 {
			reader.scheduleInProcess(c.drawDuration(2*(c.config.maxSyncDelay+c.config.maxStepDelay+c.network.maxDelay)), func() {
				reader.submitRange(batchPrefix, batchEnd)
				reader.submitTimeToLive(leaseID)
				reader.submitLeasedKeysQuery()
			})
		}
	}
}

// submitBatchPut may add so many compares, which all hold, that the replica delays its completion.
func (n *node) submitBatchPut(leaseID int64) {
	checker, w := &n.cluster.checker, &write{key: batchKeys[0], lease: leaseID, isBatch: true}
	checker.registerWrite(w)
	compare := &pb.Compare{Key: []byte(batchPrefix), RangeEnd: []byte(batchEnd), Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Version{Version: -1}}
	request := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{compare}, drawElement(n.cluster.random, 0, 0, wire.MaxTxnOperations/2))}
	for _, key := range batchKeys {
		put := &pb.PutRequest{Key: []byte(key), Value: []byte(w.value), Lease: leaseID}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	n.submitCommand("write "+w.name+" to "+batchPrefix, command.KindTxn, request, func(o *operation) {
		var response pb.TxnResponse
		o.decodeResponse(&response)
		checker.checkWrite(o, w, &response)
	})
}

func isBatchChange(changes []change) bool {
	return slices.EqualFunc(changes, batchKeys, func(actual change, key string) bool { return actual.key == key && actual.current == changes[0].current })
}

// stepApplyWithView lets the checker read the revisions that one step both writes and compacts.
func (n *node) stepApplyWithView() error {
	store := n.replica.GetMachine().GetStore()
	// The current revision is always readable.
	view, _ := store.OpenView(0)
	defer view.Close()
	compactRevision, err := store.GetCompactRevision(), n.replica.Step(replica.StageApply)
	// The only error follows the installation of a snapshot, which observeHistory handles.
	_ = n.cluster.checker.observeRevisions(n, view.ReadHistory, compactRevision, store.GetRevision())
	return err
}
