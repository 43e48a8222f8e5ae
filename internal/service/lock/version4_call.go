package lock

import (
	"context"
	"sync"

	"quorate/internal/platform/budget"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire/lockcallpb"
)

// The files version4_*.go serve Lock and Campaign while the cluster version is 4, where apply neither grants a lock nor
// records a call. A call that waits across `upgrade finalize` stays with them: apply takes its key for a client's own,
// which keeps its position and is never granted by a write. They also serve the withdrawals of release 0.4's proxies.

// serveAtVersion4 completes a call whose Join the cluster has refused.
func (s *Service) serveAtVersion4(call rpc.Call, request *lockcallpb.JoinRequest) {
	client := &confirmedCall{call: call}
	ctx, cancel := rpc.NewUnaryContext(call, client)
	path := rpc.GetClientPath(call)
	go func() {
		defer cancel()
		var response []byte
		err := s.router.RunChargedCall(path, func(memory *budget.Reservation) (err error) {
			err = reserveInSteps(memory, memory.GetBytes()+requestCopyCount*(len(request.Name)+len(request.Value)))
			if err == nil {
				response, err = s.LockAtVersion4(ctx, request)
			}
			return err
		})
		client.completeCall(response, err)
	}()
}

// LockAtVersion4 blocks until the request's lease holds the lock, and returns the encoded response of Lock or Campaign.
func (s *Service) LockAtVersion4(ctx context.Context, request *lockcallpb.JoinRequest) ([]byte, error) {
	c, err := s.acquireLock(ctx, request.Name, request.Lease, request.Value, request.KeepsValue)
	if err != nil {
		return nil, err
	}
	return encodeGrant(request, c.header, c.createRevision), nil
}

// confirmedCall is the rpc.Confirmer of a call whose writes may outlast it.
type confirmedCall struct {
	mutex sync.Mutex
	// call is nil once it is complete.
	call rpc.Call
}

func (c *confirmedCall) ConfirmClient(flushQueue *rpc.FlushQueue, task rpc.Flusher) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return rpc.ConfirmClient(flushQueue, c.call, task)
}

func (c *confirmedCall) completeCall(response []byte, err error) {
	c.mutex.Lock()
	call := c.call
	c.call = nil
	c.mutex.Unlock()
	var flushQueue rpc.FlushQueue
	if err != nil {
		call.Fail(&flushQueue, err)
	} else {
		call.Reply(&flushQueue, response)
	}
	flushQueue.Flush()
}
