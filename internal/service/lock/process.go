package lock

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"

	"quorate/internal/state/lockcall"
	"quorate/internal/wire/lockcallpb"
)

// maxCallsPerLeave keeps a LeaveRequest below the size limit of a request.
const maxCallsPerLeave = 1 << 16

// process is this replica or proxy as the cluster's lockcall.Table knows it.
type process struct {
	secret                       lockcall.Secret
	registration, lastCallNumber atomic.Uint64

	mutex sync.Mutex
	// batches holds the failed calls that have not left yet. The first one is being sent.
	batches []*leaveBatch
}

// leaveBatch is one LeaveRequest.
type leaveBatch struct {
	callNumbers []uint64
	// done is closed when the request has been applied, or will not be sent again.
	done chan struct{}
}

func newProcess() *process {
	created := new(process)
	_, _ = rand.Read(created.secret[:]) // It never returns an error.
	return created
}

// GetProcessSecret returns the secret with which a later process can drop this one's calls.
func (s *Service) GetProcessSecret() lockcall.Secret { return s.process.secret }

// leaveCall ends a failed call in apply, together with all that fail meanwhile. It returns leaveBatch.done.
func (s *Service) leaveCall(callNumber uint64) <-chan struct{} {
	p := s.process
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.batches); count < 2 || len(p.batches[count-1].callNumbers) == maxCallsPerLeave {
		p.batches = append(p.batches, &leaveBatch{done: make(chan struct{})})
	}
	last := p.batches[len(p.batches)-1]
	last.callNumbers = append(last.callNumbers, callNumber)
	if len(p.batches) == 1 {
		go s.sendBatches(last)
	}
	return last.done
}

func (s *Service) sendBatches(batch *leaveBatch) {
	p := s.process
	for batch != nil {
		// After an error, the keys stay until this process's successor starts or their leases end.
		_ = s.sendLeave(&lockcallpb.LeaveRequest{ProcessSecret: p.secret[:], CallNumbers: batch.callNumbers})
		close(batch.done)
		p.mutex.Lock()
		p.batches = p.batches[1:]
		batch = nil
		if len(p.batches) > 0 {
			batch = p.batches[0]
		}
		p.mutex.Unlock()
	}
}

// sendLeave takes no slot of the limiter, which calls without a quorum may hold.
func (s *Service) sendLeave(request *lockcallpb.LeaveRequest) error {
	return s.retryUntilStopped(func() error {
		_, err := lockcallpb.NewLockCallsClient(s.conn.conn).Leave(context.Background(), request)
		return err
	})
}

// DropCalls makes the cluster drop the waiting calls of a process that has died. It retries until Shutdown.
func (s *Service) DropCalls(secret lockcall.Secret) error {
	return s.sendLeave(&lockcallpb.LeaveRequest{ProcessSecret: secret[:], StopsProcess: true})
}
