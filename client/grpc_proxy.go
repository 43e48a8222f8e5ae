package client

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// detectGRPCProxy renews lease 0, which never exists. etcd answers with TTL 0, and its grpc-proxy with TTL -1.
func (l *link) detectGRPCProxy(ctx context.Context) (bool, error) {
	if isQuorate, err := l.detectQuorate(ctx); isQuorate || err != nil {
		return false, err
	}
	return detectOnce(ctx, l.cluster.detectionSlot, &l.isGRPCProxy, func() (bool, error) {
		renewals := l.openSubscription(ctx, streamKey{method: etcdserverpb.Lease_LeaseKeepAlive_FullMethodName})
		defer renewals.cancel()
		renewals.sendRequest(&etcdserverpb.LeaseKeepAliveRequest{})
		response, err := receiveResponse[etcdserverpb.LeaseKeepAliveResponse](renewals)
		return response.GetTTL() < 0, err
	})
}

// recordRenewal handles the acknowledgment of a renewal that was sent at sendTime. That of grpc-proxy
// can be the delayed response of an earlier renewal, so only the remaining TTL, which it does not cache, bounds the expiry.
func (s *Session) recordRenewal(ctx context.Context, l *link, sendTime time.Duration) error {
	isGRPCProxy, err := l.detectGRPCProxy(ctx)
	if err != nil {
		return err
	}
	if isGRPCProxy {
		sendTime = readClock()
		response, err := etcdserverpb.NewLeaseClient(l).LeaseTimeToLive(ctx, &etcdserverpb.LeaseTimeToLiveRequest{ID: s.leaseID})
		if err != nil {
			return err
		}
		sendTime -= max(s.ttl-time.Duration(response.TTL)*time.Second, 0)
	}
	s.checkDeadline()
	s.renewalSendTime.Store(max(s.renewalSendTime.Load(), int64(sendTime)))
	return nil
}
