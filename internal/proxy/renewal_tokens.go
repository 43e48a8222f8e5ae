package proxy

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// renewalTokenDelay precedes each request for a renewal token. It exempts most streams of a single renewal,
// and collects those of a client that has reconnected.
const renewalTokenDelay = 250 * time.Millisecond

// renewalCaller identifies the keepalive streams that can share a renewal token.
type renewalCaller struct {
	connectionID uint64
	token        string
}

// scheduleTokenRequest adds streams to the caller's next request. No stream joins a request that has been sent,
// because the caller's token may have expired since.
func (p *Proxy) scheduleTokenRequest(caller renewalCaller, streams ...*keepAliveStream) {
	p.keepAlives.mutex.Lock()
	defer p.keepAlives.mutex.Unlock()
	waiters, isScheduled := p.keepAlives.tokenWaiters[caller]
	p.keepAlives.tokenWaiters[caller] = append(waiters, streams...)
	if !isScheduled {
		time.AfterFunc(renewalTokenDelay, func() { p.requestRenewalToken(caller) })
	}
}

func (p *Proxy) requestRenewalToken(caller renewalCaller) {
	p.keepAlives.mutex.Lock()
	streams := p.keepAlives.tokenWaiters[caller]
	delete(p.keepAlives.tokenWaiters, caller)
	p.keepAlives.mutex.Unlock()
	streams = slices.DeleteFunc(streams, func(s *keepAliveStream) bool { return s.Transport.IsAbandoned() })
	if len(streams) == 0 {
		return
	}
	var token wrapperspb.StringValue
	ctx := rpc.WithCallInfo(context.Background(), streams[0].Transport)
	err := p.localConn.Invoke(ctx, wire.IssueRenewalTokenMethod, &emptypb.Empty{}, &token)
	code := status.Code(err)
	switch {
	case token.Value != "":
		for _, s := range streams {
			s.renewalToken.Store(&token.Value)
		}
	case code == codes.Unavailable || code == codes.ResourceExhausted || streams[0].Transport.IsAbandoned():
		p.scheduleTokenRequest(caller, streams...)
	}
}
