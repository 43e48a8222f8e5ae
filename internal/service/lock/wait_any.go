package lock

import (
	"bytes"
	"context"
	"slices"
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

// grantDetails is what depends on the form of a contender, which neither its key nor its value proves.
type grantDetails struct {
	// hasJob means that the contender is a worker, whose value is its job.
	hasJob bool
	// holder is nil unless the contender is of AcquireAny.
	holder *coordinationpb.Contender
}

// replyWithDetails answers the Wait call of a granted contender that may be a worker or of AcquireAny.
func (s *Service) replyWithDetails(w *waiter, header *etcdserverpb.ResponseHeader) {
	ctx, cancel := context.WithTimeout(rpc.WithCallInfo(context.Background(), w.info), holderReadTimeout)
	defer cancel()
	details, err := s.readGrantDetails(ctx, w)
	for outcome.IsOverload(err) && ctx.Err() == nil {
		clock.SleepUnlessDone(ctx, retryInterval)
		details, err = s.readGrantDetails(ctx, w)
	}
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	if err != nil {
		w.call.Fail(&flushQueue, err)
		return
	}
	w.call.Reply(&flushQueue, encodeWaitResponse(w, header, details))
}

func (s *Service) readGrantDetails(ctx context.Context, w *waiter) (details grantDetails, err error) {
	granted, err := s.findContender(ctx, []byte(layout.ParseName(w.key)), w, func(contender *coordinationpb.Contender) bool {
		return contender.Token == w.token && bytes.Equal(contender.Key, w.key)
	})
	if err != nil {
		return details, err
	}
	details.hasJob = granted.Form == coordinationpb.ContenderForm_CONTENDER_FORM_WORKER
	if granted.Form == coordinationpb.ContenderForm_CONTENDER_FORM_ANY_WAITER {
		details.holder, err = s.findContender(ctx, w.grantedValue, w, func(holder *coordinationpb.Contender) bool {
			// The holder was created at the grant, which is no later than the waiter's last change.
			return holder.State == coordinationpb.ContenderState_CONTENDER_STATE_GRANTED && holder.GroupSize == 2 &&
				holder.Token >= granted.Token && holder.Token <= granted.ModRevision
		})
	}
	return details, err
}

// findContender returns the contender of name on the lease of w that isMatch selects. Without one, w is lost.
func (s *Service) findContender(
	ctx context.Context, name []byte, w *waiter, isMatch func(*coordinationpb.Contender) bool,
) (*coordinationpb.Contender, error) {
	// The waiter already has its own value, which may be a large job.
	omitsValues := layout.Name(name) == layout.ParseName(w.key)
	request := &coordinationpb.ListContendersRequest{Name: name, Lease: w.grantedLease, OmitValues: omitsValues}
	listing, err := coordinationpb.NewCoordinationClient(s.conn).ListContenders(ctx, request)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(listing.Contenders, isMatch); index >= 0 {
		return listing.Contenders[index], nil
	}
	return nil, newLostError(w)
}
