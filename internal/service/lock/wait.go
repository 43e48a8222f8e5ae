package lock

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/service/lock/layout"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

var errIncompleteWait = status.Error(codes.InvalidArgument,
	"quorate: Wait needs the key and the token of a contender, as Acquire returns them")

// handleWait serves Coordination.Wait. It writes nothing, so a failed call leaves the contender in its queue.
func (s *Service) handleWait(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
	var request coordinationpb.WaitRequest
	err := rpc.UnmarshalMessage(message, &request)
	if err == nil && (layout.ParseName(request.Key) == "" || request.Token <= 0) {
		err = errIncompleteWait
	}
	if err != nil {
		call.Fail(flushQueue, err)
		return
	}
	w := s.admitWaiter(flushQueue, call, request.Key, len(message))
	if w == nil {
		return
	}
	w.needsValue = true
	w.completeCall = func(flushQueue *rpc.FlushQueue, header *etcdserverpb.ResponseHeader, err error) {
		s.finishCall(w)
		switch {
		case errors.Is(err, errContenderLost):
			go s.failLostWaiter(w)
		case err != nil:
			call.Fail(flushQueue, err)
		default:
			header = copyHeader(header, max(header.Revision, w.grantRevision))
			if _, mayBeJob := wire.DecodeJob(w.grantedValue); mayBeJob || isAnyWaiterKey(w.key) {
				go s.replyWithDetails(w, header)
				return
			}
			call.Reply(flushQueue, encodeWaitResponse(w, header, grantDetails{}))
		}
	}
	w.beginWaiting(flushQueue, request.Token, 0, nil)
}

func encodeWaitResponse(w *waiter, header *etcdserverpb.ResponseHeader, details grantDetails) []byte {
	// WaitResponse has the same encoding.
	encoded, _ := proto.Marshal(&etcdserverpb.PutResponse{Header: header})
	if details.hasJob {
		encoded = wire.AppendBytes(encoded, wire.WaitJobField, w.grantedValue)
	}
	response := &coordinationpb.WaitResponse{Holder: details.holder, ModRevision: w.grantRevision}
	encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded, response)
	return encoded
}

func newLostError(w *waiter) error {
	failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_CONTENDER_LOST}
	return failure.NewError("quorate: the key %.256q is no waiting or granted contender with the token %d",
		w.key, w.token)
}

// failLostWaiter tells a lost contender from a cluster that has none yet, which a read of the key cannot.
func (s *Service) failLostWaiter(w *waiter) {
	request := &coordinationpb.ListContendersRequest{Name: []byte(layout.ParseName(w.key)), Limit: 1, OmitValues: true}
	ctx := rpc.WithCallInfo(context.Background(), w.info)
	_, err := coordinationpb.NewCoordinationClient(s.conn).ListContenders(ctx, request)
	if coordinationpb.GetFailure(err).GetReason() != coordinationpb.Failure_REASON_UPGRADE_NOT_FINALIZED {
		err = newLostError(w)
	}
	var flushQueue rpc.FlushQueue
	w.call.Fail(&flushQueue, err)
	flushQueue.Flush()
}
