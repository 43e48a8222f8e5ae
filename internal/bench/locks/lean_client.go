package locks

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

// renewalsPerTTL is the renewal rate of package client.
const renewalsPerTTL = 5

// leanClient has what a client.Client has: a connection, shared leases, one stream of renewals and one of watches.
// Except for connect and close, its methods run as callbacks of its shard.
type leanClient struct {
	workload *workload
	shard    *driver.Shard
	link     *driver.Link
	// owner is the value of each contender's key.
	owner    []byte
	pool     leasePool[leaseSlot]
	renewals renewalStream
	watches  watchStream
	isClosed bool
}

// leaseSlot holds a lease, and its replacement once it has ended.
type leaseSlot struct {
	lease *leanLease
}

type leanLease struct {
	client *leanClient
	// id is 0 until the grant is answered. pendingLockers wait for that.
	id             int64
	pendingLockers []*leanLocker
	epoch          uint64
	hasEnded       bool
	// deadline is the monotonic time before which the lease cannot expire.
	deadline atomic.Int64
	// renewalTimes holds when each unanswered renewal was sent.
	renewalTimes []time.Duration
	// verifiedRevision is that of the first contender or of the last listing.
	verifiedRevision int64
}

func newLeanClient(w *workload, shard *driver.Shard, hostIndex, clientIndex int) *leanClient {
	l := &leanClient{workload: w, shard: shard, owner: fmt.Appendf(nil, "bench-host-%d:%d", hostIndex, clientIndex)}
	l.renewals = renewalStream{client: l, leases: map[int64]*leanLease{}}
	l.watches = watchStream{client: l, lockers: map[int64]*leanLocker{}}
	shard.RunFunction(func() {
		l.link = shard.NewWorkerLink(hostIndex, clientIndex)
		l.renewals.stream = l.link.OpenStream(driver.LeaseKeepAlive, &l.renewals)
		l.watches.stream = l.link.OpenStream(driver.Watch, &l.watches)
	})
	return l
}

// connect also fails if the server lacks the Coordination service.
func (l *leanClient) connect(ctx context.Context) error {
	outcome := make(chan error, 1)
	call := &driver.Call{Request: codec.AppendListContenders(nil, []byte(l.workload.locks[0].name), 0)}
	l.shard.RunFunction(func() {
		l.link.Send(call, driver.ListContenders, driver.CompleterFunc(func(_ []byte, err error) { outcome <- err }))
	})
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *leanClient) newLocker(c *contender) locker {
	return &leanLocker{contender: c, client: l}
}

func (l *leanClient) close() (leaseIDs []int64) {
	l.shard.RunFunction(func() {
		l.isClosed = true
		l.renewals.stream.Close()
		l.watches.stream.Close()
		for id := range l.renewals.leases {
			leaseIDs = append(leaseIDs, id)
		}
	})
	return leaseIDs
}

func (l *leanClient) grantLease() *leanLease {
	shard := l.shard
	lease := &leanLease{client: l, epoch: 1}
	request := codec.AppendLeaseGrant(nil, int64(l.workload.TTL/time.Second))
	isClosed := func() bool { return l.isClosed }
	l.link.SendUntilSuccess(driver.LeaseGrant, request, isClosed, func(message []byte, sendTime time.Duration) {
		if !shard.CheckDecoding(shard.Response.DecodeLease(message)) {
			return
		}
		lease.id = shard.Response.LeaseID
		lease.deadline.Store(int64(sendTime + l.workload.TTL))
		l.renewals.leases[lease.id] = lease
		shard.ScheduleTimer(sendTime+l.workload.TTL/renewalsPerTTL, lease)
		for _, locker := range lease.pendingLockers {
			locker.sendAcquire()
		}
		lease.pendingLockers = nil
	})
	return lease
}

func (l *leanLease) isValid() bool {
	return int64(clock.ReadMonotonic()) < l.deadline.Load()
}

// HandleTimer sends a renewal.
func (l *leanLease) HandleTimer(scheduledTime time.Duration) {
	client := l.client
	if l.hasEnded || client.isClosed {
		return
	}
	l.renewalTimes = append(l.renewalTimes, client.shard.Now)
	l.sendRenewal(client.renewals.stream)
	client.shard.ScheduleTimer(scheduledTime+client.workload.TTL/renewalsPerTTL, l)
}

func (l *leanLease) sendRenewal(stream *driver.Stream) {
	shard := l.client.shard
	shard.Buffer = codec.AppendLeaseID(shard.Buffer[:0], l.id)
	stream.Send(shard.Buffer)
}

// handleEnd follows any answer that says that the cluster no longer has the lease.
func (l *leanLease) handleEnd() {
	if l.hasEnded {
		return
	}
	if l.isValid() {
		l.client.shard.ReportViolation(report.EarlyExpiry, "lease %x ended within the TTL of its last renewal", l.id)
	}
	l.hasEnded = true
	l.client.shard.AddCount(report.LeasesLost, 1)
}

// renewalStream is a client's LeaseKeepAlive stream.
type renewalStream struct {
	client *leanClient
	stream *driver.Stream
	leases map[int64]*leanLease
}

// HandleOpen implements driver.StreamOwner.
func (r *renewalStream) HandleOpen(stream *driver.Stream) {
	for _, lease := range r.leases {
		for range lease.renewalTimes {
			lease.sendRenewal(stream)
		}
	}
}

// HandleMessage implements driver.StreamOwner.
func (r *renewalStream) HandleMessage(message []byte) {
	shard := r.client.shard
	response := &shard.Response
	if !shard.CheckDecoding(response.DecodeLease(message)) {
		return
	}
	lease := r.leases[response.LeaseID]
	if lease == nil || len(lease.renewalTimes) == 0 {
		shard.ReportViolation(report.MalformedResponse, "renewal of lease %x was not requested", response.LeaseID)
		return
	}
	sendTime := lease.renewalTimes[0]
	lease.renewalTimes = lease.renewalTimes[1:]
	if response.TTLSeconds <= 0 {
		lease.handleEnd()
		return
	}
	shard.RecordLatency(report.Renewal, sendTime, 1)
	lease.deadline.Store(int64(sendTime + r.client.workload.TTL))
	// Package client lists the contenders now. The checks learn of a loss from the watches and the releases.
	if lease.verifiedRevision != 0 && response.LossRevision > lease.verifiedRevision {
		lease.verifiedRevision = response.LossRevision
		call := &driver.Call{Request: codec.AppendListContenders(nil, nil, lease.id)}
		r.client.link.Send(call, driver.ListContenders, driver.CompleterFunc(func([]byte, error) {}))
	}
}
