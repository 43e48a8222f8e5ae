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

// leanClient has what a client.Client has: shared leases, one watch stream, and a second connection for renewals.
// Except for connect and close, its methods run as callbacks of its shard.
type leanClient struct {
	workload          *workload
	shard             *driver.Shard
	link, renewalLink *driver.Link
	// owner is the value of each contender's key.
	owner []byte
	pool  leasePool[leaseSlot]
	// leaseIDs holds every lease that was granted.
	leaseIDs []int64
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
	// verifiedRevision is that of the first contender or of the last listing.
	verifiedRevision int64
}

func newLeanClient(w *workload, shard *driver.Shard, hostIndex, clientIndex int) *leanClient {
	l := &leanClient{workload: w, shard: shard, owner: fmt.Appendf(nil, "bench-host-%d:%d", hostIndex, clientIndex)}
	l.watches = watchStream{client: l, lockers: map[int64]*leanLocker{}}
	shard.RunFunction(func() {
		l.link = shard.NewWorkerLink(hostIndex, clientIndex)
		l.renewalLink = shard.NewWorkerLink(hostIndex, clientIndex)
		l.watches.stream = l.link.OpenStream(driver.LowLatencyWatch, &l.watches)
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
		l.watches.stream.Close()
		leaseIDs = l.leaseIDs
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
		l.leaseIDs = append(l.leaseIDs, lease.id)
		// Leases that are granted in one burst would otherwise be renewed in bursts, and leave the servers idle between.
		lease.extendDeadline(sendTime, 0.5+shard.Random.Float64())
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
func (l *leanLease) HandleTimer(time.Duration) {
	isCanceled := func() bool { return l.hasEnded || l.client.isClosed }
	l.client.renewalLink.SendUntilSuccess(driver.Renew, codec.AppendLeaseID(nil, l.id), isCanceled, l.handleRenewal)
}

func (l *leanLease) handleRenewal(message []byte, sendTime time.Duration) {
	shard := l.client.shard
	response := &shard.Response
	if !shard.CheckDecoding(response.DecodeLease(message)) {
		return
	}
	if response.TTLSeconds <= 0 {
		l.handleEnd()
		return
	}
	shard.RecordLatency(report.Renewal, sendTime, 1)
	l.extendDeadline(sendTime, 1)
	// Package client lists the contenders now. The checks learn of a loss from the watches and the releases.
	if l.verifiedRevision != 0 && response.LossRevision > l.verifiedRevision {
		l.verifiedRevision = response.LossRevision
		call := &driver.Call{Request: codec.AppendListContenders(nil, nil, l.id)}
		l.client.link.Send(call, driver.ListContenders, driver.CompleterFunc(func([]byte, error) {}))
	}
}

// extendDeadline follows a grant or a renewal that was sent at sendTime.
// The next renewal is due intervalCount renewal intervals later.
func (l *leanLease) extendDeadline(sendTime time.Duration, intervalCount float64) {
	ttl := l.client.workload.TTL
	l.deadline.Store(int64(sendTime + ttl))
	l.client.shard.ScheduleTimer(sendTime+time.Duration(intervalCount*float64(ttl/renewalsPerTTL)), l)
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
