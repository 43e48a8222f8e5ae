package lock

import (
	"bytes"
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/service/lock/layout"
	"quorate/internal/transport/rpc"
)

// holderReadTimeout bounds the repetition of refused reads. The caller may then call Wait again.
const holderReadTimeout = 10 * time.Second

// isAnyWaiterKey holds for the key of each contender of AcquireAny. Any other contender may have such a key too.
func isAnyWaiterKey(key []byte) bool { return bytes.Contains(key, []byte("/any-")) }

// replyWithHolder answers the Wait call of a granted contender for whose key isAnyWaiterKey holds.
func (s *Service) replyWithHolder(w *waiter, header *etcdserverpb.ResponseHeader) {
	ctx, cancel := context.WithTimeout(rpc.WithCallInfo(context.Background(), w.info), holderReadTimeout)
	defer cancel()
	holder, err := s.findGrantedHolder(ctx, w)
	for outcome.IsOverload(err) && ctx.Err() == nil {
		clock.SleepUnlessDone(ctx, retryInterval)
		holder, err = s.findGrantedHolder(ctx, w)
	}
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	if err != nil {
		w.call.Fail(&flushQueue, err)
		return
	}
	w.call.Reply(&flushQueue, encodeWaitResponse(w, header, holder))
}

// findGrantedHolder returns the contender that the grant of w has created, or nil if w is not of AcquireAny.
func (s *Service) findGrantedHolder(ctx context.Context, w *waiter) (*coordinationpb.Contender, error) {
	current, err := s.kv.Range(ctx, &etcdserverpb.RangeRequest{Key: w.key})
	if err != nil {
		return nil, err
	}
	if len(current.Kvs) == 0 || current.Kvs[0].CreateRevision != w.token {
		return nil, newLostError(w)
	}
	client := coordinationpb.NewCoordinationClient(s.conn)
	request := &coordinationpb.ListContendersRequest{Name: []byte(layout.ParseName(w.key)), Lease: current.Kvs[0].Lease}
	waiters, err := client.ListContenders(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, waiter := range waiters.Contenders {
		if waiter.Token != w.token {
			continue
		}
		if waiter.Form != coordinationpb.ContenderForm_CONTENDER_FORM_ANY_WAITER {
			return nil, nil //nolint:nilnil // The response has no holder.
		}
		request.Name = waiter.Value
		holders, err := client.ListContenders(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, holder := range holders.Contenders {
			// The holder was created at the grant, which is no later than the waiter's last change.
			if holder.State == coordinationpb.ContenderState_CONTENDER_STATE_GRANTED && holder.GroupSize == 2 &&
				holder.Token >= waiter.Token && holder.Token <= waiter.ModRevision {
				return holder, nil
			}
		}
	}
	return nil, newLostError(w)
}
