package lock

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/service/lock/layout"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
	"quorate/internal/wire/lockcallpb"
)

const (
	// maxWithdrawalWait is how long a call's error waits for the deletion of its key, which continues afterwards.
	maxWithdrawalWait = time.Second
	// maxRestoreSleep is the time after which a call that waits for the end of a restore's delay notices its cancellation.
	maxRestoreSleep = time.Second
)

// lockCall is a call of Lock or Campaign. It joins the queue with one command, waits for the grant, and leaves if
// it fails.
type lockCall struct {
	*waiter
	// request is that of the latest Join. It keeps its value only while another may follow.
	request lockcallpb.JoinRequest
	// joinHeader is that of the Join that wrote the key.
	joinHeader *etcdserverpb.ResponseHeader
	// holdsSlot is true from admitJoin until a Join has failed or written the key.
	holdsSlot bool
}

func (s *Service) handleLock(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
	var request v3lockpb.LockRequest
	if err := rpc.UnmarshalMessage(message, &request); err != nil {
		call.Fail(flushQueue, err)
		return
	}
	// Lock must not erase the value of a Campaign with its lease.
	c := &lockCall{request: lockcallpb.JoinRequest{Name: request.Name, Lease: request.Lease, KeepsValue: true}}
	s.startLockCall(flushQueue, call, c, len(message))
}

func (s *Service) handleCampaign(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
	var request v3electionpb.CampaignRequest
	if err := rpc.UnmarshalMessage(message, &request); err != nil {
		call.Fail(flushQueue, err)
		return
	}
	c := &lockCall{request: lockcallpb.JoinRequest{Name: request.Name, Lease: request.Lease, Value: request.Value}}
	s.startLockCall(flushQueue, call, c, len(message))
}

func (s *Service) startLockCall(flushQueue *rpc.FlushQueue, call rpc.Call, c *lockCall, requestBytes int) {
	switch {
	case len(c.request.Name) == 0:
		call.Fail(flushQueue, errMissingName)
		return
	case c.request.Lease == 0:
		call.Fail(flushQueue, errMissingLease)
		return
	}
	c.waiter = s.admitWaiter(flushQueue, call, layout.Name(c.request.Name).FormatKey(c.request.Lease), requestBytes)
	if c.waiter == nil {
		return
	}
	c.completeCall = func(flushQueue *rpc.FlushQueue, _ *etcdserverpb.ResponseHeader, err error) {
		c.completeJoinedCall(flushQueue, c.token, err)
	}
	c.request.ProcessSecret = s.process.secret[:]
	c.request.MemberId = s.memberID
	c.admitJoin(flushQueue)
}

// admitJoin sends the first Join. In a replica it needs a slot, or else a burst would queue so many Joins that the
// lease renewals behind them expire (journal/lock-burst.md). A proxy's write window bounds its own.
func (c *lockCall) admitJoin(flushQueue *rpc.FlushQueue) {
	isProxy := c.service.memberID == 0
	if c.holdsSlot = !isProxy && c.service.conn.limiter.tryAcquireSlot(); c.holdsSlot || isProxy {
		c.sendJoin(flushQueue)
		return
	}
	timeout, hasDeadline := rpc.GetRemainingTime(c.call)
	if !hasDeadline {
		timeout = math.MaxInt64
	}
	go c.waitForSlot(timeout)
}

// waitForSlot continues admitJoin. timeout is the time until the call's deadline.
func (c *lockCall) waitForSlot(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(rpc.WithCallInfo(context.Background(), c.info), timeout)
	defer cancel()
	err := c.service.conn.limiter.acquireSlot(ctx, newCallClass)
	c.holdsSlot = err == nil
	c.executor.Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		if err != nil {
			c.failUnjoinedCall(flushQueue, err)
		} else {
			c.repeatJoin(flushQueue, 0)
		}
	}))
}

// releaseSlot frees the slot of admitJoin, if c holds it. err is the Join's error.
func (c *lockCall) releaseSlot(err error) {
	if c.holdsSlot {
		c.holdsSlot = false
		c.service.conn.finishRequest(err)
	}
}

// joinWrite is the innerWrite of a Join.
type joinWrite struct{ innerWrite }

// IgnoresCancellation implements rpc.IgnoresCancellation, so that a replaced proxy still sends the repetition of a
// Join.
func (*joinWrite) IgnoresCancellation() bool { return true }

func (c *lockCall) sendJoin(flushQueue *rpc.FlushQueue) {
	c.request.Registration = c.service.process.registration.Load()
	c.request.CallNumber = c.service.process.lastCallNumber.Add(1)
	request, _ := proto.Marshal(&c.request)
	write := &joinWrite{innerWrite{innerCall{c.info, c.handleJoinResponse}, c.call}}
	c.service.getRoutes().join(flushQueue, write, request)
}

func (c *lockCall) handleJoinResponse(flushQueue *rpc.FlushQueue, message []byte, err error) {
	var response lockcallpb.JoinResponse
	if err == nil {
		err = rpc.UnmarshalMessage(message, &response)
	}
	switch {
	case err != nil:
		c.releaseSlot(err)
		c.handleJoinError(flushQueue, err)
		return
	case response.Token == 0:
		c.service.process.registration.Store(response.Registration)
		c.repeatJoin(flushQueue, 0)
		return
	}
	c.releaseSlot(nil)
	c.request.Value = nil
	c.joinHeader = &etcdserverpb.ResponseHeader{
		ClusterId: response.Header.GetClusterId(),
		MemberId:  response.Header.GetMemberId(),
		Revision:  response.Header.GetRevision(),
		RaftTerm:  response.Header.GetRaftTerm(),
	}
	if response.IsGranted {
		c.releaseResources(flushQueue, false)
		c.completeJoinedCall(flushQueue, response.Token, nil)
	} else {
		c.beginWaiting(flushQueue, response.Token, c.request.Lease, c.joinHeader)
	}
}

func (c *lockCall) handleJoinError(flushQueue *rpc.FlushQueue, err error) {
	failure := coordinationpb.GetFailure(err)
	switch {
	case failure.GetReason() == coordinationpb.Failure_REASON_RESTORE_DELAY:
		// etcd's clients do not repeat these calls. The jitter spreads the calls that have waited.
		c.repeatJoin(flushQueue, time.Duration(failure.RetryDelayMilliseconds)*time.Millisecond+rand.N(maxRestoreSleep))
	case failure.GetReason() == coordinationpb.Failure_REASON_UPGRADE_NOT_FINALIZED:
		c.releaseResources(flushQueue, false)
		c.service.finishCall(c.waiter)
		c.service.serveAtVersion4(c.call, &c.request)
	case c.request.Registration == 0 || outcome.Classify(err) == outcome.NotExecuted:
		c.failUnjoinedCall(flushQueue, err)
	default:
		c.releaseResources(flushQueue, false)
		c.completeJoinedCall(flushQueue, 0, err)
	}
}

// repeatJoin follows a Join that has written no key, or the wait for a slot.
func (c *lockCall) repeatJoin(flushQueue *rpc.FlushQueue, delay time.Duration) {
	c.mutex.Lock()
	err := c.err
	c.mutex.Unlock()
	if c.call.IsAbandoned() {
		err = context.Canceled
	}
	switch {
	case err != nil:
		c.failUnjoinedCall(flushQueue, err)
	case delay <= 0:
		flushQueue.Defer(rpc.FlusherFunc(c.sendJoin))
	default:
		flushQueue.RunAfter(min(delay, maxRestoreSleep), func(flushQueue *rpc.FlushQueue) {
			c.repeatJoin(flushQueue, delay-maxRestoreSleep)
		})
	}
}

func (c *lockCall) failUnjoinedCall(flushQueue *rpc.FlushQueue, err error) {
	c.releaseSlot(context.Canceled)
	c.releaseResources(flushQueue, false)
	c.call.Fail(flushQueue, err)
	c.service.finishCall(c.waiter)
}

// completeJoinedCall ends a call whose Join may have been applied.
func (c *lockCall) completeJoinedCall(flushQueue *rpc.FlushQueue, token int64, err error) {
	if c.call.IsAbandoned() {
		err = cmp.Or(err, context.Canceled)
	}
	if errors.Is(err, errContenderLost) {
		err = errKeyDeleted
	}
	if err != nil {
		go c.failAfterLeaving(err)
		return
	}
	c.call.Reply(flushQueue, encodeGrant(&c.request, c.joinHeader, token))
	c.service.finishCall(c.waiter)
}

func (c *lockCall) failAfterLeaving(err error) {
	defer c.service.finishCall(c.waiter)
	hasLeft := c.service.leaveCall(c.request.CallNumber)
	select {
	case <-hasLeft:
	case <-time.After(maxWithdrawalWait):
	}
	var flushQueue rpc.FlushQueue
	c.call.Fail(&flushQueue, err)
	flushQueue.Flush()
	<-hasLeft
}

// encodeGrant returns the response of Lock if request keeps the value, and otherwise that of Campaign.
// header is that of the call's write.
func encodeGrant(request *lockcallpb.JoinRequest, header *etcdserverpb.ResponseHeader, token int64) []byte {
	key := layout.Name(request.Name).FormatKey(request.Lease)
	var response proto.Message = &v3lockpb.LockResponse{Header: copyHeader(header, token), Key: key}
	if !request.KeepsValue {
		leader := &v3electionpb.LeaderKey{Name: request.Name, Key: key, Rev: token, Lease: request.Lease}
		response = &v3electionpb.CampaignResponse{Header: header, Leader: leader}
	}
	encoded, _ := proto.Marshal(response)
	return encoded
}

// handleUnlock deletes the key that Lock returned.
func (s *Service) handleUnlock(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
	var request v3lockpb.UnlockRequest
	if err := rpc.UnmarshalMessage(message, &request); err != nil {
		call.Fail(flushQueue, err)
		return
	}
	handleResponse := func(flushQueue *rpc.FlushQueue, message []byte, err error) {
		var response etcdserverpb.DeleteRangeResponse
		if err := cmp.Or(err, rpc.UnmarshalMessage(message, &response)); err != nil {
			call.Fail(flushQueue, err)
			return
		}
		encoded, _ := proto.Marshal(&v3lockpb.UnlockResponse{Header: response.Header})
		call.Reply(flushQueue, encoded)
	}
	const keyField = 1
	deletion := &innerWrite{innerCall{rpc.CopyCallInfo(call), handleResponse}, call}
	s.getRoutes().deleteKey(flushQueue, deletion, wire.AppendBytes(nil, keyField, request.Key))
}
