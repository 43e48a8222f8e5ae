package batchrpc

import (
	"time"

	"quorate/internal/transport/rpc"
)

// maxSharedLatency is the latency from which a stream carries no renewals. The messages of such
// a slow path are so far apart that a second stream adds few packets.
const maxSharedLatency = 100 * time.Millisecond

// canCarryRenewals reports whether the stream is paced and has no backlog. A renewal then costs no packet.
// A second paced stream would double the packets from proxies to the leader (journal/request-hops.md).
func (s *channelStream) canCarryRenewals(now time.Duration) bool {
	return s.unansweredCount >= messagesPerLatency && s.pacer.latency < maxSharedLatency && !s.hasBacklog(now)
}

// hasBacklog requires an unanswered request.
func (s *channelStream) hasBacklog(now time.Duration) bool {
	return now-s.findRequestLocked(s.firstID).sendTime >= maxSharedLatency
}

// SendRenewal is Send for a renewal, which Statistics.StartedCount omits.
func (c *Channel) SendRenewal(flushQueue *rpc.FlushQueue, exchange Exchange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendLocked(flushQueue, exchange)
}

func (c *Channel) sendRenewalLocked(flushQueue *rpc.FlushQueue, request Request, exchange Exchange) {
	s := c.current
	if s == nil || !s.canCarryRenewals(flushQueue.GetPollTime()) {
		c.Renewals.Send(flushQueue, exchange)
		return
	}
	if s.renewalEndID == 0 {
		flushQueue.RunAfter(maxSharedLatency, s.checkRenewals)
	}
	s.appendRequestLocked(flushQueue, request, pendingRequest{exchange: exchange})
	s.renewalEndID = s.firstID + uint64(len(s.pending.getItems()))
}

// checkRenewals repeats on Channel.Renewals the renewals that were sent before a backlog became visible.
func (s *channelStream) checkRenewals(flushQueue *rpc.FlushQueue) {
	s.channel.mutex.Lock()
	defer s.channel.mutex.Unlock()
	switch {
	case s.renewalEndID <= s.firstID:
	case s.hasBacklog(flushQueue.GetPollTime()):
		for _, exchange := range s.takeExchangesLocked(func(request Request) bool { return request.Kind == KindRenew }) {
			s.channel.Renewals.Send(flushQueue, exchange)
		}
	default:
		flushQueue.RunAfter(maxSharedLatency, s.checkRenewals)
		return
	}
	s.renewalEndID = 0
}
