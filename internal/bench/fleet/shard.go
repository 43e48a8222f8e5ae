package fleet

import (
	"math/rand/v2"
	"time"

	"quorate/internal/bench/driver"
)

// fleetShard simulates a contiguous range of hosts.
type fleetShard struct {
	*driver.Shard
	fleet     *fleet
	firstHost int
	// workers holds WorkersPerHost consecutive slots for each host. A new worker takes the slot of a dead one.
	workers  []worker
	registry *registry
	// extraLeases belong to no worker. The mass-expiry scenario abandons them.
	extraLeases  []*lease
	releaseCount int
	// extensionTime is when a renewal last showed that the cluster is overloaded, or 0.
	extensionTime time.Duration

	// checkedMessages is indexed by watch ID.
	checkedMessages [watchCount]checkedMessage

	reads        driver.Pool[readRequest]
	lockAttempts driver.Pool[lockAttempt]
}

type worker struct {
	link    *driver.Link
	lease   *lease
	watcher *watcher
}

func newFleetShard(f *fleet, shard *driver.Shard) *fleetShard {
	firstHost, endHost := f.run.GetShare(shard, f.hostCount)
	s := &fleetShard{Shard: shard, fleet: f, firstHost: firstHost}
	s.workers = make([]worker, (endHost-firstHost)*f.WorkersPerHost)
	for index := range s.workers {
		if f.ConnectionPerWorker || index%f.WorkersPerHost == 0 {
			s.workers[index].link = shard.NewLink(s.getHost(index))
		} else {
			s.workers[index].link = s.workers[index-1].link
		}
	}
	s.registry = newRegistry(s)
	return s
}

func (s *fleetShard) getHost(workerIndex int) int {
	return s.firstHost + workerIndex/s.fleet.WorkersPerHost
}

func (s *fleetShard) startLoad() {
	f := s.fleet
	share := float64(len(s.workers)) / float64(f.hostCount*f.WorkersPerHost)
	s.StartArrivals(f.totalRate*share, func(scheduledTime time.Duration, random *rand.Rand) {
		remainder := random.Float64() * f.totalRate
		for _, operation := range f.operations {
			if remainder -= operation.ratePerSecond; remainder < 0 {
				operation.send(s, scheduledTime, random)
				return
			}
		}
	})
}

func (s *fleetShard) drawLink(random *rand.Rand) *driver.Link {
	return s.workers[random.IntN(len(s.workers))].link
}

// drawWorker returns the index of the first eligible worker from a random one on, or -1.
func (s *fleetShard) drawWorker(random *rand.Rand, isEligible func(*worker) bool) int {
	start := random.IntN(len(s.workers))
	for offset := range s.workers {
		if index := (start + offset) % len(s.workers); isEligible(&s.workers[index]) {
			return index
		}
	}
	return -1
}

// replaceWorker kills a worker, which leaves its lease and its locks to expire, and starts another.
func (s *fleetShard) replaceWorker(_ time.Duration, random *rand.Rand) {
	// An unanswered renewal would make the time of expiry unknown.
	index := s.drawWorker(random, func(w *worker) bool { return w.lease.state == leaseLive && len(w.lease.renewals) == 0 })
	if index < 0 {
		return
	}
	removed := &s.workers[index]
	removed.lease.abandonLease()
	removed.watcher.stopWatches()
	if s.fleet.ConnectionPerWorker {
		removed.link.Close()
		removed.link = s.NewLink(s.getHost(index))
	}
	s.startWatcher(index, nil)
	s.startWorkerLease(index, nil)
}

// startWorkerLease gives a worker a lease, and another whenever that is lost.
func (s *fleetShard) startWorkerLease(workerIndex int, finish func()) {
	owner := &s.workers[workerIndex]
	owner.lease = s.startLease(owner.link, finish)
	owner.lease.handleLoss = func(unfinished func()) { s.startWorkerLease(workerIndex, unfinished) }
}
