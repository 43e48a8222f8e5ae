package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/kv/outcome"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

const (
	// pingInterval is the shortest that grpc-go allows.
	pingInterval = 10 * time.Second
	pingTimeout  = 5 * time.Second
	// randomAddressConfig lets the spares of a host name reach all its servers, as those of a load balancer do.
	randomAddressConfig = `{"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": true}}]}`
)

// link is one network connection, and so one server. It never reconnects, because the next
// server at the same address may belong to another cluster. It implements grpc.ClientConnInterface.
type link struct {
	address string
	channel *grpc.ClientConn
	// identity is nil until identifyServer has succeeded.
	identity atomic.Pointer[serverIdentity]
	// cluster and ctx are set before the link becomes the current one. ctx ends when the client leaves the link.
	cluster *cluster
	ctx     context.Context
	cancel  context.CancelFunc
	// isBroken is true once the link can start no further request.
	isBroken  atomic.Bool
	callCount atomic.Int64
	// restartedCallCount counts the calls that the client has already canceled once by leaving a link. On a narrow network, probes
	// wait behind such a call's own response, so it would restart for ever. Only gRPC's pings, for which any data counts, end it.
	restartedCallCount atomic.Int64
	// loginSlot admits one login at a time. It is not the client's, because a frozen server would then block all links.
	loginSlot *semaphore.Weighted
	// renewals is nil before the first renewal on the link.
	renewals atomic.Pointer[renewalStream]
}

func newLink(address string, security credentials.TransportCredentials) (*link, error) {
	target := address
	if !isUnixSocket(address) {
		target = "dns:///" + address
	}
	channel, err := grpc.NewClient(target, grpc.WithTransportCredentials(&singleUseCredentials{TransportCredentials: security}),
		grpc.WithDisableServiceConfig(), grpc.WithDefaultServiceConfig(randomAddressConfig),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: pingTimeout}),
		grpc.WithIdleTimeout(0), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", address, err)
	}
	return &link{address: address, channel: channel, loginSlot: semaphore.NewWeighted(1)}, nil
}

func isUnixSocket(address string) bool { return strings.HasPrefix(address, "unix:") }

// singleUseCredentials fails every handshake after the first. A dialer could do that too, but would disable HTTPS_PROXY.
type singleUseCredentials struct {
	credentials.TransportCredentials
	isUsed atomic.Bool
}

func (c *singleUseCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if c.isUsed.Swap(true) {
		return nil, nil, errors.New("the previous connection has ended")
	}
	return c.TransportCredentials.ClientHandshake(ctx, authority, socket)
}

func (l *link) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	l.callCount.Add(1)
	defer l.callCount.Add(-1)
	var server peer.Peer
	switch err := l.channel.Invoke(ctx, method, request, response, grpc.Peer(&server)); {
	case err == nil:
		return l.checkHeader(response)
	case server.Addr == nil:
		return l.convertUnsentError(ctx, err)
	case status.Code(err) == codes.Unimplemented:
		return fmt.Errorf("%w: %s lacks %s: %w", ErrUnsupportedServer, l.address, method, err)
	default:
		return err
	}
}

func (l *link) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := l.channel.NewStream(ctx, description, method)
	if err != nil {
		return nil, l.convertUnsentError(ctx, err)
	}
	l.callCount.Add(1)
	context.AfterFunc(stream.Context(), func() { l.callCount.Add(-1) })
	return linkStream{stream, l}, nil
}

func (l *link) convertUnsentError(ctx context.Context, err error) error {
	if ctx.Err() == nil && status.Code(err) != codes.DeadlineExceeded {
		l.isBroken.Store(true)
	}
	return newRefusalError(status.Convert(err).Message())
}

type linkStream struct {
	grpc.ClientStream
	link *link
}

func (s linkStream) RecvMsg(response any) error {
	if err := s.ClientStream.RecvMsg(response); err != nil {
		return err
	}
	return s.link.checkHeader(response)
}

// sendProbe returns nil if the server answers a call that needs a read barrier.
// An auth error follows the barrier, so the probe needs no token.
func (l *link) sendProbe(ctx context.Context, timeout time.Duration) error {
	if l.isBroken.Load() {
		return newRefusalError("the connection has ended")
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := etcdserverpb.NewKVClient(l).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte{0}, CountOnly: true})
	if isDefinite(err) {
		return nil
	}
	return err
}

// drainAndClose lets the requests on a link that the client has left finish, because a write that is canceled has an
// unknown outcome. It gives up on a silent server. One that shuts down accepts no probe, and gRPC's pings bound that wait.
func (l *link) drainAndClose(ctx context.Context, timeout time.Duration) {
	defer l.channel.Close()
	for isWorking := true; isWorking && l.callCount.Load() > 0; {
		err := l.sendProbe(ctx, timeout)
		isWorking = (outcome.Classify(err) != outcome.Unknown || l.restartedCallCount.Load() > 0) && sleepUnlessDone(ctx, silenceTimeout/2)
	}
}
