package lock

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/internal/kv"
	"quorate/internal/service/lock/layout"
)

// markersPerRead is the limit on the operations of a transaction.
const markersPerRead = 128

// getLeader returns the oldest contender, or nil if there is none or it still waits.
func (q *queue) getLeader() *mvccpb.KeyValue {
	oldest := q.getHolder()
	if q.isWaiting[string(oldest.GetKey())] || layout.GetState(oldest) == kv.ContenderWaiting {
		return nil
	}
	return oldest
}

// readWaitMarkers reads the markers at the queue's revision, and makes the queue follow them.
func (q *queue) readWaitMarkers(ctx context.Context, client etcdserverpb.KVClient) error {
	q.isWaiting = map[string]bool{}
	for element := q.order.Front(); element != nil; {
		request := &etcdserverpb.TxnRequest{}
		for ; element != nil && len(request.Success) < markersPerRead; element = element.Next() {
			request.Success = append(request.Success, newRangeOperation(layout.NewWaitMarkerRequest(element.Value.(*mvccpb.KeyValue), q.header.Revision)))
		}
		response, err := client.Txn(ctx, request)
		if err != nil {
			return err
		}
		for _, operation := range response.Responses {
			if marker := getFirstKey(operation); marker != nil {
				q.applyMarkerEvent(marker)
			}
		}
	}
	return nil
}

// applyMarkerEvent ignores every key but a contender's marker. A deletion has no create revision.
func (q *queue) applyMarkerEvent(keyValue *mvccpb.KeyValue) {
	key, hasSuffix := strings.CutSuffix(string(keyValue.Key), layout.WaitMarkerSuffix)
	switch contender := q.getContender(key); {
	case !hasSuffix || contender == nil || q.isWaiting == nil:
	case keyValue.CreateRevision == contender.CreateRevision:
		q.isWaiting[key] = true
	default:
		delete(q.isWaiting, key)
	}
}
