package proxy

import (
	"sync"

	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// maxSeparateCallsPerWorker keeps one worker from holding the whole output budget. Further calls wait.
const maxSeparateCallsPerWorker = 48

// getWorkerBucket identifies the connection on which a separate or relayed call reached its first proxy.
// Such a call lasts as long as its worker likes, so the workers of one host must not share a limit.
func getWorkerBucket(info rpc.CallInfo) uint64 { return wire.GetClientID(info) % clientBucketCount }

// separateCallSlots limits the separate calls of each worker. A worker's first call starts at once.
// The workers take turns for further ones, which together get half of the output budget.
type separateCallSlots struct {
	mutex            sync.Mutex
	freeFurtherCount int
	workersByBucket  map[uint64]*workerCalls
	// blockedWorkers may include some that have no waiting call any more.
	blockedWorkers []*workerCalls
}

type workerCalls struct {
	activeCount int
	waiting     []rpc.Flusher
	// isBlocked is set while the worker is in blockedWorkers.
	isBlocked bool
}

func newSeparateCallSlots(budgetBytes int) *separateCallSlots {
	return &separateCallSlots{freeFurtherCount: max(budgetBytes/2/separateCallBytes, 1), workersByBucket: map[uint64]*workerCalls{}}
}

// requestSlot defers call to batch, or to that of a later releaseSlot. It must then call releaseSlot itself.
func (s *separateCallSlots) requestSlot(batch *rpc.Batch, bucket uint64, call rpc.Flusher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	worker := s.workersByBucket[bucket]
	if worker == nil {
		worker = new(workerCalls)
		s.workersByBucket[bucket] = worker
	}
	worker.waiting = append(worker.waiting, call)
	s.assignSlotsLocked(batch, worker)
}

func (s *separateCallSlots) releaseSlot(batch *rpc.Batch, bucket uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	worker := s.workersByBucket[bucket]
	if worker.activeCount--; worker.activeCount > 0 {
		s.freeFurtherCount++
	}
	s.assignSlotsLocked(batch, worker)
}

func (s *separateCallSlots) assignSlotsLocked(batch *rpc.Batch, worker *workerCalls) {
	if worker.activeCount == 0 && worker.canStartCall() {
		worker.startCall(batch)
	}
	for {
		if worker.canStartCall() && !worker.isBlocked {
			worker.isBlocked, s.blockedWorkers = true, append(s.blockedWorkers, worker)
		}
		if s.freeFurtherCount == 0 || len(s.blockedWorkers) == 0 {
			return
		}
		worker, s.blockedWorkers = s.blockedWorkers[0], s.blockedWorkers[1:]
		if worker.isBlocked = false; worker.canStartCall() {
			s.freeFurtherCount--
			worker.startCall(batch)
		}
	}
}

func (w *workerCalls) canStartCall() bool {
	return len(w.waiting) > 0 && w.activeCount < maxSeparateCallsPerWorker
}

func (w *workerCalls) startCall(batch *rpc.Batch) {
	batch.Defer(w.waiting[0])
	w.waiting[0] = nil
	w.waiting, w.activeCount = w.waiting[1:], w.activeCount+1
}
