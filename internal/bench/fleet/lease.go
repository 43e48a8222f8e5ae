package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// maxUnansweredRenewals bounds the renewals in flight on one stream.
const maxUnansweredRenewals = 16

type leaseState int

const (
	// leaseStarting lasts until the lease is granted and has its presence key.
	leaseStarting leaseState = iota
	leaseLive
	// leaseAbandoned means that the owner stopped renewing.
	leaseAbandoned
	leaseEnded
)

// These are the bounds of docs/leases.md for an overloaded cluster.
const (
	extensionFactor       = 3
	maxExtendedTTLSeconds = 30
	maxExpiryDeferral     = 20 * time.Second
)

// lease is one TTL lease with its keepalive stream. It holds a presence key, whose deletion shows when it ended.
type lease struct {
	shard  *fleetShard
	link   *driver.Link
	stream *driver.Stream
	state  leaseState
	id     int64
	// serial is the index of the presence key.
	serial int
	// finishSetup, if not nil, is called when the lease becomes live.
	finishSetup func()
	// handleLoss, if not nil, is called when the lease is lost. It receives a finishSetup that is still due.
	handleLoss func(finishSetup func())

	// renewals holds the unanswered renewals, oldest first.
	renewals []renewal
	// earliestExpiry is the TTL after the send time of the last acknowledged renewal. latestExpiry is the granted TTL after its answer.
	earliestExpiry, latestExpiry time.Duration
	// grantedSeconds is the TTL of the grant. A longer one in a renewal is an extension.
	grantedSeconds int64
	// initialOutage is the run's total outage when latestExpiry was set.
	initialOutage time.Duration
	// nextRenewalTime is when the first renewal that is not yet in renewals is due.
	nextRenewalTime time.Duration
	// hasUnknownRenewal is set once a broken stream took a renewal with it, which may still extend the lease.
	hasUnknownRenewal bool
	// shouldAbandon ends the renewals when those in flight are answered.
	shouldAbandon bool
	// isLost is set if the lease ended while its owner was renewing it.
	isLost bool
}

type renewal struct {
	scheduledTime time.Duration
	// firstSendTime is when the renewal was given to the stream, and sendTime when it was last repeated.
	firstSendTime, sendTime time.Duration
}

func (s *fleetShard) startLease(link *driver.Link, finishSetup func()) *lease {
	l := &lease{shard: s, link: link, finishSetup: finishSetup}
	s.registry.addLease(l)
	startTime := s.Now
	request := codec.AppendLeaseGrant(nil, int64(s.fleet.leaseTTL/time.Second))
	link.SendUntilSuccess(driver.LeaseGrant, request, l.hasEnded, func(message []byte, sendTime time.Duration) {
		if !s.CheckDecoding(s.Response.DecodeLease(message)) {
			return
		}
		s.RecordRequest(report.Write, startTime)
		l.id = s.Response.LeaseID
		l.extendExpiry(sendTime, s.Response.TTLSeconds)
		l.stream = link.OpenStream(driver.LeaseKeepAlive, l)
		// The random phase spreads the renewals evenly, however fast the leases were granted.
		l.scheduleRenewal(s.Now + time.Duration(s.Random.Int64N(int64(s.fleet.renewalInterval))))
		l.putPresenceKey()
	})
	return l
}

func (l *lease) hasEnded() bool {
	return l.state == leaseEnded
}

func (l *lease) putPresenceKey() {
	s := l.shard
	startTime, key := s.Now, s.registry.getKey(l)
	request := codec.AppendPut(nil, key, driver.AppendValue(nil, key, codec.MinValueBytes, startTime), l.id)
	l.link.SendUntilSuccess(driver.Put, request, l.hasEnded, func([]byte, time.Duration) {
		s.RecordRequest(report.Write, startTime)
		l.state = leaseLive
		if l.finishSetup != nil {
			l.finishSetup()
			l.finishSetup = nil
		}
	})
}

func (l *lease) extendExpiry(sendTime time.Duration, grantedSeconds int64) {
	l.grantedSeconds = cmp.Or(l.grantedSeconds, grantedSeconds)
	extension := time.Duration(max(grantedSeconds-l.grantedSeconds, 0)) * time.Second
	if grantedSeconds > max(l.grantedSeconds, min(extensionFactor*l.grantedSeconds, maxExtendedTTLSeconds)) {
		l.shard.ReportViolation(report.LateExpiry, "lease %x with the TTL %d s was extended to %d s", l.id, l.grantedSeconds, grantedSeconds)
	}
	if extension > 0 {
		l.shard.extensionTime = l.shard.Now
		l.shard.AddCount(report.Extensions, 1)
	}
	l.earliestExpiry = max(l.earliestExpiry, sendTime+l.shard.fleet.leaseTTL+extension)
	l.latestExpiry = l.shard.Now + time.Duration(grantedSeconds)*time.Second
	l.initialOutage = l.shard.Run.GetTotalOutage(l.shard.Now)
}

// HandleTimer sends a periodic renewal.
func (l *lease) HandleTimer(scheduledTime time.Duration) {
	if l.state < leaseAbandoned && !l.shouldAbandon {
		l.sendRenewal(scheduledTime)
		l.scheduleRenewal(scheduledTime + l.shard.fleet.renewalInterval)
	}
}

func (l *lease) scheduleRenewal(dueTime time.Duration) {
	l.nextRenewalTime = dueTime
	l.shard.ScheduleTimer(dueTime, l)
}

func (l *lease) sendRenewal(scheduledTime time.Duration) {
	if len(l.renewals) == maxUnansweredRenewals {
		l.shard.CountDrop(scheduledTime)
		return
	}
	l.renewals = append(l.renewals, renewal{scheduledTime: scheduledTime, firstSendTime: l.shard.Now, sendTime: l.shard.Now})
	l.sendID(l.stream)
}

func (l *lease) sendID(stream *driver.Stream) {
	l.shard.Buffer = codec.AppendLeaseID(l.shard.Buffer[:0], l.id)
	stream.Send(l.shard.Buffer)
}

// HandleOpen repeats the renewals that a broken stream left unanswered.
func (l *lease) HandleOpen(stream *driver.Stream) {
	for index := range l.renewals {
		l.hasUnknownRenewal = true
		l.renewals[index].sendTime = l.shard.Now
		l.sendID(stream)
	}
}

func (l *lease) HandleMessage(message []byte) {
	s, response := l.shard, &l.shard.Response
	if !s.CheckDecoding(response.DecodeLease(message)) {
		return
	}
	if len(l.renewals) == 0 || response.LeaseID != l.id {
		s.ReportViolation(report.MalformedResponse, "stream of lease %x with %d unanswered renewals received an answer for lease %x", l.id, len(l.renewals), response.LeaseID)
		return
	}
	if response.TTLSeconds <= 0 {
		l.handleEnd()
		return
	}
	answered := l.renewals[0]
	l.renewals = slices.Delete(l.renewals, 0, 1)
	s.RecordRequest(report.Renewal, answered.scheduledTime)
	l.extendExpiry(answered.sendTime, response.TTLSeconds)
	if l.shouldAbandon && len(l.renewals) == 0 {
		l.abandonLease()
	}
}

// handleEnd checks the time at which the lease was seen to have ended.
func (l *lease) handleEnd() {
	s, state := l.shard, l.state
	l.stopRenewals()
	if s.Now < l.earliestExpiry {
		s.ReportViolation(report.EarlyExpiry, "lease %x ended %v before its TTL had passed since its last acknowledged renewal was sent", l.id, l.earliestExpiry-s.Now)
	}
	if state == leaseAbandoned {
		if !l.hasUnknownRenewal {
			s.RecordLatency(report.ExpiryDelay, l.earliestExpiry, 1)
		}
		return
	}
	l.isLost = true
	s.AddCount(report.LeasesLost, 1)
	description, isUnrenewed := l.explainLoss(s.fleet.leaseTTL, s.Now)
	s.Run.Findings.ReportLeaseLoss(description, isUnrenewed)
	if isUnrenewed {
		s.AddCount(report.LeasesUnrenewed, 1)
	}
	if l.handleLoss != nil {
		l.handleLoss(l.finishSetup)
	}
}

// explainLoss describes a lease whose end was seen at now. isUnrenewed means that the generator missed
// the TTL with a renewal that was due within it. Time spent without a connection counts against the server.
func (l *lease) explainLoss(ttl, now time.Duration) (description string, isUnrenewed bool) {
	dueTime, sendTime, action := l.nextRenewalTime, now, "still unsent"
	if len(l.renewals) > 0 {
		dueTime, sendTime, action = l.renewals[0].scheduledTime, l.renewals[0].firstSendTime, "sent"
	}
	isUnrenewed = dueTime < l.earliestExpiry && sendTime >= l.earliestExpiry
	verdict := "although the generator kept within its TTL"
	if isUnrenewed {
		verdict = "because the generator was late"
	}
	origin := l.earliestExpiry - ttl
	return fmt.Sprintf("lease %x was lost %s: after its last acknowledged renewal was sent, the next was due at %.1f s and %s at %.1f s, and the end was seen at %.1f s",
		l.id, verdict, (dueTime - origin).Seconds(), action, (sendTime - origin).Seconds(), (now - origin).Seconds()), isUnrenewed
}

func (l *lease) stopRenewals() {
	l.state = leaseEnded
	l.stream.Close()
	l.shard.registry.removeLease(l)
}

// abandonLease stops the renewals, and later checks that the lease has expired.
func (l *lease) abandonLease() {
	l.state = leaseAbandoned
	l.stream.Close()
	if l.hasUnknownRenewal {
		return
	}
	s := l.shard
	// Time without a leader is not charged to a lease, so it moves the deadline.
	getDeadline := func(now time.Duration) time.Duration {
		deadline := l.latestExpiry + s.fleet.ExpiryTolerance + s.Run.GetTotalOutage(now) - l.initialOutage
		if s.extensionTime > l.earliestExpiry {
			// A cluster that extends other leases also defers this expiry.
			return deadline + maxExpiryDeferral
		}
		return deadline
	}
	var checkExpiry driver.TimerFunc
	checkExpiry = func(time.Duration) {
		if l.hasEnded() || !s.IsLoading {
			return
		}
		if deadline := getDeadline(s.Now); deadline > s.Now {
			s.ScheduleTimer(deadline, checkExpiry)
			return
		}
		// The deletion may merely be undelivered. Only a linearizable read proves that it has not happened.
		request := codec.AppendRange(nil, codec.Range{Key: s.registry.getKey(l)})
		s.registry.link.SendUntilSuccess(driver.Range, request, nil, func(message []byte, sendTime time.Duration) {
			if s.CheckDecoding(s.Response.DecodeRange(message)) && len(s.Response.KeyValues) > 0 {
				s.ReportViolation(report.LateExpiry, "lease %x still existed %v after its TTL had passed, with %v of write outages since its last renewal",
					l.id, sendTime-l.latestExpiry, s.Run.GetTotalOutage(s.Now)-l.initialOutage)
			}
		})
	}
	s.ScheduleTimer(getDeadline(s.Now), checkExpiry)
}
