package proxy

import (
	"sync/atomic"
	"time"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// The pollers share one stream of reads if they can. Its dictionary then finds more repetitions, and the replica gets fewer packets (journal/proxy-cpu.md).
const (
	// Below minSharedInterval between messages, passing responses to another poller is a noticeable part of the latency.
	minSharedInterval = time.Millisecond
	// maxSharedCost of responses per costInterval is a little less than what saturates the pollers at the two ends of a stream.
	maxSharedCost = 120_000
	costInterval  = 500 * time.Millisecond
)

// readSharing selects the channel of a lane of reads. The zero value selects the lane's own.
type readSharing struct {
	channel   *batchrpc.Channel
	laneCount int
	// resumeTime ends the use of the lane's own channel.
	resumeTime atomic.Int64
	// cost is that of the responses since startTime. The lane's mutex guards both.
	startTime time.Duration
	cost      int
}

func (s *readSharing) recordResponse(now time.Duration, cost int) {
	if now-s.startTime >= costInterval {
		s.startTime, s.cost = now, 0
	}
	if s.cost += cost; s.cost*s.laneCount > maxSharedCost {
		s.startTime, s.cost = now, 0
		s.resumeTime.Store(int64(now + 2*costInterval))
	}
}

func (s *readSharing) shouldShare(now, messageInterval time.Duration) bool {
	return messageInterval >= minSharedInterval && int64(now) >= s.resumeTime.Load()
}

func (l *lane) selectChannel(now time.Duration) *batchrpc.Channel {
	if shared := l.sharing.channel; shared != nil && l.sharing.shouldShare(now, shared.GetPacedInterval()) {
		return shared
	}
	return &l.channel
}

func (p *Proxy) createReadLanes(executors []rpc.Executor, maxWaitingCost int) {
	for range executors {
		p.reads = append(p.reads, newLane(maxWaitingCost, p.routing))
	}
	// The first poller has the feed, and the last has the writes.
	shared := &p.reads[(len(executors)-1)/2].channel
	shared.Executors = executors
	for index, l := range p.reads {
		l.sharing.channel, l.sharing.laneCount = shared, len(executors)
		executors[index].Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
			flushQueue.DeferInput(func(now time.Duration) time.Duration {
				return min(l.selectChannel(now).GetHoldEndTime(now), p.writes.channel.GetHoldEndTime(now))
			})
		}))
	}
}
