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
	population *population
	shard      *driver.Shard
	link       *driver.Link
	// owner is the value of each contender's key.
	owner []byte
	pool  leasePool[leaseSlot]
	// leaseIDs holds every lease that was granted.
	leaseIDs []int64
	watches  watchStream
	renewals renewalStream
	isClosed bool
}

// leaseSlot holds a lease, and its replacement once it has ended.
type leaseSlot struct {
	lease *leanLease
}

type leanLease struct {
	client *leanClient
	// id is 0 until the grant is answered. pendingCommands wait for that.
	id              int64
	pendingCommands []driver.Timer
	epoch           uint64
	hasEnded        bool
	// deadline is the monotonic time before which the lease cannot expire.
	deadline atomic.Int64
	// verifiedRevision is that of the first contender or of the last listing.
	verifiedRevision int64
}

func newLeanClient(p *population, hostIndex, clientIndex int) *leanClient {
	shard := p.getShard(clientIndex)
	l := &leanClient{population: p, shard: shard, owner: fmt.Appendf(nil, "bench-host-%d:%d", hostIndex, clientIndex)}
	l.watches = watchStream{shard: shard, watches: map[int64]*keyWatch{}, idleWatches: map[string]*idleWatch{}}
	l.renewals = renewalStream{shard: shard, pending: map[int64]pendingRenewal{}}
	shard.RunFunction(func() {
		l.link = shard.NewWorkerLink(hostIndex, clientIndex)
		l.renewals.stream = shard.NewWorkerLink(hostIndex, clientIndex).OpenStream(driver.LeaseKeepAlive, &l.renewals)
		l.watches.stream = l.link.OpenStream(driver.LowLatencyWatch, &l.watches)
	})
	return l
}

// connect also fails if the server lacks the Coordination service.
func (l *leanClient) connect(ctx context.Context) error {
	outcome := make(chan error, 1)
	call := &driver.Call{Request: codec.AppendListContenders(nil, []byte(l.population.prefix+"probe"), 0)}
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

func (l *leanClient) close() (leaseIDs []int64) {
	l.shard.RunFunction(func() {
		l.isClosed = true
		l.watches.stream.Close()
		l.renewals.stream.Close()
		leaseIDs = l.leaseIDs
	})
	return leaseIDs
}

func (l *leanClient) grantLease() *leanLease {
	shard := l.shard
	lease := &leanLease{client: l, epoch: 1}
	request := codec.AppendLeaseGrant(nil, int64(l.population.config.TTL/time.Second))
	isClosed := func() bool { return l.isClosed }
	l.link.SendUntilSuccess(driver.LeaseGrant, request, isClosed, func(message []byte, sendTime time.Duration) {
		if !shard.CheckDecoding(shard.Response.DecodeLease(message)) {
			return
		}
		lease.id = shard.Response.LeaseID
		l.leaseIDs = append(l.leaseIDs, lease.id)
		// Leases that are granted in one burst would otherwise be renewed in bursts, and leave the servers idle between.
		lease.extendDeadline(sendTime, 0.5+shard.Random.Float64())
		for _, command := range lease.pendingCommands {
			command.HandleTimer(shard.Now)
		}
		lease.pendingCommands = nil
	})
	return lease
}

func (l *leanLease) isValid() bool {
	return int64(clock.ReadMonotonic()) < l.deadline.Load()
}

// HandleTimer sends a renewal.
func (l *leanLease) HandleTimer(time.Duration) {
	if renewals := &l.client.renewals; !l.hasEnded {
		renewals.sendRenewal(renewals.stream, l)
	}
}

func (l *leanLease) handleRenewal(response *codec.Response, sendTime time.Duration) {
	shard := l.client.shard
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
	ttl := l.client.population.config.TTL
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

// renewalStream is a leanClient's LeaseKeepAlive stream.
type renewalStream struct {
	shard  *driver.Shard
	stream *driver.Stream
	// pending holds the unanswered renewals by lease ID. A lease has at most one.
	pending map[int64]pendingRenewal
}

type pendingRenewal struct {
	lease    *leanLease
	sendTime time.Duration
}

func (r *renewalStream) sendRenewal(stream *driver.Stream, lease *leanLease) {
	r.pending[lease.id] = pendingRenewal{lease, r.shard.Now}
	r.shard.Buffer = codec.AppendLeaseID(r.shard.Buffer[:0], lease.id)
	stream.Send(r.shard.Buffer)
}

// HandleOpen implements driver.StreamOwner.
func (r *renewalStream) HandleOpen(stream *driver.Stream) {
	for _, renewal := range r.pending {
		r.sendRenewal(stream, renewal.lease)
	}
}

// HandleMessage implements driver.StreamOwner.
func (r *renewalStream) HandleMessage(message []byte) {
	response := &r.shard.Response
	if !r.shard.CheckDecoding(response.DecodeLease(message)) {
		return
	}
	renewal, isPending := r.pending[response.LeaseID]
	if !isPending {
		r.shard.ReportViolation(report.MalformedResponse, "no renewal of lease %x was sent", response.LeaseID)
		return
	}
	delete(r.pending, response.LeaseID)
	renewal.lease.handleRenewal(response, renewal.sendTime)
}

// releaseWatch retains watch only if the client has contenders for other names, as package client does.
func (l *leanClient) releaseWatch(watch *keyWatch) {
	if len(l.pool.usage) > 1 {
		l.watches.retainWatch(watch)
	} else {
		l.watches.cancelWatch(watch)
	}
}
