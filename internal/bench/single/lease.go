package single

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// leaseMargin is how much longer than the run the clients' leases last, so that none needs renewal.
const leaseMargin = 10 * time.Minute

// clientLeases holds one lease per client, indexed by shard and client.
type clientLeases struct {
	leaseIDs [][]int64
}

func (l *clientLeases) grantLeases(ctx context.Context, w *workload) error {
	l.leaseIDs = make([][]int64, len(w.clients))
	for index, clients := range w.clients {
		l.leaseIDs[index] = make([]int64, len(clients))
	}
	ttl := w.run.Options.Warmup + w.run.Options.Duration + leaseMargin
	request := codec.AppendLeaseGrant(nil, int64(ttl/time.Second))
	return w.run.RunSetup(ctx, "leases", w.getClientCount, func(shard *driver.Shard, index int, finish func()) {
		w.clients[shard.Index][index].link.SendUntilSuccess(driver.LeaseGrant, request, nil, func(message []byte, _ time.Duration) {
			shard.CheckDecoding(shard.Response.DecodeLease(message))
			l.leaseIDs[shard.Index][index] = shard.Response.LeaseID
			finish()
		})
	})
}

func (l *clientLeases) finishRun(ctx context.Context, w *workload) error {
	w.run.RevokeLeases(ctx, slices.Concat(l.leaseIDs...))
	return nil
}

type keepaliveOperation struct {
	clientLeases
	// streams is indexed like leaseIDs.
	streams [][]*keepaliveStream
}

type keepaliveStream struct {
	client  *client
	stream  *driver.Stream
	leaseID int64
	request []byte
	// scheduledTimes holds the unanswered renewals, oldest first.
	scheduledTimes []time.Duration
}

func (o *keepaliveOperation) prepareRun(ctx context.Context, w *workload) error {
	if err := o.grantLeases(ctx, w); err != nil {
		return err
	}
	o.streams = make([][]*keepaliveStream, len(w.clients))
	w.run.VisitShards(func(shard *driver.Shard) {
		for index, c := range w.clients[shard.Index] {
			leaseID := o.leaseIDs[shard.Index][index]
			k := &keepaliveStream{client: c, leaseID: leaseID, request: codec.AppendLeaseID(nil, leaseID)}
			k.stream = c.link.OpenStream(driver.LeaseKeepAlive, k)
			o.streams[shard.Index] = append(o.streams[shard.Index], k)
		}
	})
	return nil
}

func (o *keepaliveOperation) sendRequest(c *client, scheduledTime time.Duration, _ *rand.Rand) {
	k := o.streams[c.shard.Index][c.index]
	k.scheduledTimes = append(k.scheduledTimes, scheduledTime)
	c.shard.AddOutstanding(1)
	k.stream.Send(k.request)
}

func (k *keepaliveStream) HandleOpen(stream *driver.Stream) {
	for range k.scheduledTimes {
		stream.Send(k.request)
	}
}

func (k *keepaliveStream) HandleMessage(message []byte) {
	shard, response := k.client.shard, &k.client.shard.Response
	if !shard.CheckDecoding(response.DecodeLease(message)) {
		return
	}
	if len(k.scheduledTimes) == 0 || response.LeaseID != k.leaseID {
		shard.ReportViolation(report.MalformedResponse, "stream of lease %x received an unrequested answer for lease %x", k.leaseID, response.LeaseID)
		return
	}
	if response.TTLSeconds <= 0 {
		shard.ReportViolation(report.EarlyExpiry, "lease %x ended although its TTL exceeds the run", k.leaseID)
	}
	shard.RecordRequest(report.Renewal, k.scheduledTimes[0])
	k.scheduledTimes = slices.Delete(k.scheduledTimes, 0, 1)
	shard.AddOutstanding(-1)
	k.client.CompleteCall(nil, nil)
}
