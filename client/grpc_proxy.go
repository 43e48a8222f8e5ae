package client

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// probeLeaseID never exists, and is the first that each stream renews. Quorate and etcd answer in order and
// with TTL 0, and etcd's grpc-proxy with TTL -1. A load balancer can give each stream another server.
const probeLeaseID = 0

// grpc-proxy answers a renewal after up to a third of the TTL plus 0.5 s, and the remaining TTL is rounded down to seconds.
// Up to maxPolledTTL, that sum exceeds stopFraction, so the remaining TTL is also read at every ttlPollFraction.
const (
	maxPolledTTL    = 3 * time.Second
	ttlPollFraction = 0.05
)

func (s *Session) pollRemainingTTL(ctx context.Context, l *link) {
	for isWaiting := true; isWaiting; isWaiting = sleepUnlessDone(ctx, s.scaleTTL(ttlPollFraction)) {
		// The pending renewal reports a failure of l.
		_ = s.readRemainingTTL(ctx, l)
	}
}

// readRemainingTTL advances the deadline by a call that grpc-proxy forwards. Its response to a renewal can be the delayed one of an earlier renewal.
func (s *Session) readRemainingTTL(ctx context.Context, l *link) error {
	sendTime := readClock()
	response, err := etcdserverpb.NewLeaseClient(l).LeaseTimeToLive(ctx, &etcdserverpb.LeaseTimeToLiveRequest{ID: s.leaseID})
	if err == nil {
		s.recordRenewal(sendTime - max(s.ttl-time.Duration(response.TTL)*time.Second, 0))
	}
	return err
}
