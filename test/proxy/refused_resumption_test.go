package proxy

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/test/cluster"
)

// startRangeFilter forwards the calls of socket to upstream, except each Range for which checkRange returns an error.
func startRangeFilter(t *testing.T, socket *os.File, upstream *grpc.ClientConn, checkRange func() error) *grpc.Server {
	server := grpc.NewServer(grpc.ForceServerCodec(grpcbridge.RawCodec{}), grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		path, _ := grpc.MethodFromServerStream(call)
		if path == pb.KV_Range_FullMethodName {
			if err := checkRange(); err != nil {
				return err
			}
		}
		incoming, _ := metadata.FromIncomingContext(call.Context())
		forwarded, err := upstream.NewStream(metadata.NewOutgoingContext(call.Context(), incoming), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
			path, grpc.ForceCodec(grpcbridge.RawCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32))
		if err != nil {
			return err
		}
		go func() {
			_ = copyRawMessages(forwarded.SendMsg, call.RecvMsg) // The other direction reports the failure.
			_ = forwarded.CloseSend()
		}()
		return copyRawMessages(call.SendMsg, forwarded.RecvMsg)
	}))
	listener := testutil.RequireResult(net.FileListener(socket))(t)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return server
}

func copyRawMessages(sendMessage, receiveMessage func(any) error) error {
	for {
		var message []byte
		if err := receiveMessage(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := sendMessage(&message); err != nil {
			return err
		}
	}
}

func TestLargeResponseContinuesAfterRefusalsOfNextUpstream(t *testing.T) {
	t.Parallel()
	const keyCount, refusalCount = 10, 6
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	// A proxy would discover the address of a replica, and bypass the filter.
	upstream := dialWithoutRetries(t, c.StartProxy().ClientAddress)
	revisions := putLargeValues(t, c.Replicas[0].ClientAddress, keyCount)
	for _, refusal := range []error{rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCStopped} {
		listener := testutil.RequireResult(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
		// socket keeps the port between the two servers.
		socket, address := testutil.RequireResult(listener.File())(t), listener.Addr().String()
		listener.Close()
		t.Cleanup(func() { socket.Close() })
		server := startRangeFilter(t, socket, upstream, func() error { return nil })
		list := startLargeList(newContext(t), t, c.StartProxyTo([]string{address}).ClientAddress)
		server.Stop()
		var rangeCount atomic.Int32
		startRangeFilter(t, socket, upstream, func() error {
			if rangeCount.Add(1) <= refusalCount {
				return refusal
			}
			return nil
		})
		if err := list.checkResponse(revisions); err != nil || rangeCount.Load() <= refusalCount {
			t.Errorf("the list ended with %v after %d further attempts, expected success after %d times %q", err, rangeCount.Load(), refusalCount, refusal)
		}
	}
}
