package client

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
)

// probeLeaseID never exists, and is the first that each stream renews. Quorate and etcd answer in order and
// with TTL 0, and etcd's grpc-proxy with TTL -1. A load balancer can give each stream another server.
const probeLeaseID = 0

// etcd and Quorate's proxy answer probeLeaseID only after earlier writes, which blocks the stream.
// After bypassFraction of its TTL, a lease is therefore also renewed by unary calls, maxBypassCount at a time for each stream.
const (
	bypassFraction = 0.05
	maxBypassCount = 64
)

// bypassProbe renews the lease until ctx ends or the probe of stream is answered.
func (s *Session) bypassProbe(ctx context.Context, l *link, stream *sharedStream) {
	for sleepUnlessDone(ctx, max(s.getTimeUntil(renewFraction), s.scaleTTL(bypassFraction))) &&
		stream.isProbePending() && stream.bypassSlots.Acquire(ctx, 1) == nil {
		// The pending renewal reports a failure of l.
		_ = s.sendUnaryRenewal(ctx, l)
		stream.bypassSlots.Release(1)
	}
}

func (s *sharedStream) isProbePending() bool {
	return !s.executesRenewals.Load() && !s.isGRPCProxy.Load()
}

// sendUnaryRenewal needs no probe, because grpc-proxy ends every half-closed stream with an error.
func (s *Session) sendUnaryRenewal(ctx context.Context, l *link) error {
	ctx, cancel := joinContexts(ctx, l.ctx)
	defer cancel(nil)
	sendTime, response := readClock(), &etcdserverpb.LeaseKeepAliveResponse{}
	if err := l.Invoke(ctx, etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, &etcdserverpb.LeaseKeepAliveRequest{ID: s.leaseID}, response); err != nil {
		return err
	}
	if s.checkDeadline(); response.TTL <= 0 {
		s.cancel(ErrLeaseEnded)
	} else {
		s.recordRenewal(sendTime)
	}
	return nil
}

// grpc-proxy answers a renewal after up to a third of the TTL plus 0.5 s, and the remaining TTL is rounded down to seconds.
// Up to maxPolledTTL, that sum exceeds stopFraction, so the remaining TTL is also read at every ttlPollFraction.
// With a longer TTL, that starts at lateFraction: behind a second grpc-proxy, a response can be a further period old.
const (
	lateFraction    = 0.5
	maxPolledTTL    = 3 * time.Second
	ttlPollFraction = 0.05
)

func (s *Session) pollRemainingTTL(ctx context.Context, l *link) {
	for isWaiting := true; isWaiting; isWaiting = sleepUnlessDone(ctx, s.scaleTTL(ttlPollFraction)) {
		if s.ttl <= maxPolledTTL || s.getTimeUntil(lateFraction) <= 0 {
			// The pending renewal reports a failure of l.
			_ = s.readRemainingTTL(ctx, l)
		}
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

// restoreAuthError restores the code of an auth error, which grpc-proxy replaces by Unknown.
func restoreAuthError(err error) error {
	for _, original := range append([]error{rpctypes.ErrGRPCPermissionDenied}, outcome.TokenErrors...) {
		if status.Code(err) == codes.Unknown && rpctypes.ErrorDesc(err) == rpctypes.ErrorDesc(original) {
			return original
		}
	}
	return err
}
