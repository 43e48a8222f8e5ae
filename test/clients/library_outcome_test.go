package clients

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// startFakeServer returns the address of a server that passes every call but the client's probes to handleCall.
func startFakeServer(t *testing.T, handleCall func(method string, stream grpc.ServerStream) error) string {
	listener := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		if method != etcdserverpb.Auth_AuthStatus_FullMethodName && method != etcdserverpb.KV_Range_FullMethodName && method != wire.ProbeMethod {
			return handleCall(method, stream)
		}
		return stream.SendMsg(&etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{Revision: 1}})
	}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// newProbedServer returns a server without services that identifies itself as Quorate.
func newProbedServer() *grpc.Server {
	return grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if method, _ := grpc.MethodFromServerStream(stream); method != wire.ProbeMethod {
			return status.Error(codes.Unimplemented, method)
		}
		return stream.SendMsg(&etcdserverpb.RangeResponse{})
	}))
}

func TestInterruptedWriteDoesNotMatchCauseOfItsContext(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{client.ErrLockLost, client.ErrClusterChanged} {
		ctx, cancel := context.WithCancelCause(testutil.NewContext(t))
		address := startFakeServer(t, func(_ string, stream grpc.ServerStream) error {
			cancel(cause)
			<-stream.Context().Done()
			return nil
		})
		_, err := openLibrary(t, client.Config{Endpoints: []string{address}}).Put(ctx, "key", "value")
		if !errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, cause) || !strings.Contains(err.Error(), cause.Error()) {
			t.Errorf("error of a write that the server has received is %v, expected only ErrOutcomeUnknown, quoting %q", err, cause)
		}
	}
}

func TestWriteCommandsReportUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, code := range []codes.Code{codes.Unavailable, codes.Internal, codes.Unknown, codes.Canceled} {
		address := startFakeServer(t, func(string, grpc.ServerStream) error { return status.Error(code, "failure") })
		for _, commandLine := range []string{"put key value", "del key", "lock job --break 2"} {
			_, err := cluster.RunQuorate(append(strings.Fields(commandLine), "--endpoints", address, "--timeout", cluster.Timeout.String())...)
			if err == nil || !strings.Contains(err.Error(), "may or may not have been applied") {
				t.Errorf("error of %q after %v is %v, expected an unknown outcome", commandLine, code, err)
			}
		}
	}
}

func TestWriteCommandsReportUnknownOutcomeAfterTimeout(t *testing.T) {
	t.Parallel()
	for _, commandLine := range []string{"put key value", "del key", "lock job --break 2"} {
		var isReceived atomic.Bool
		address := startFakeServer(t, func(string, grpc.ServerStream) error {
			isReceived.Store(true)
			<-t.Context().Done()
			return nil
		})
		var err error
		// On a busy machine, a short timeout can expire before the write is sent.
		for timeout := time.Second; !isReceived.Load() && timeout < cluster.Timeout; timeout *= 4 {
			_, err = cluster.RunQuorate(append(strings.Fields(commandLine), "--endpoints", address, "--timeout", timeout.String())...)
		}
		if err == nil || !strings.Contains(err.Error(), "may or may not have been applied") {
			t.Errorf("error of %q without a response is %v, expected an unknown outcome", commandLine, err)
		}
	}
}

func TestPutReportsAppliedWriteIfOutputFails(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	put := cluster.BuildCommand(t.Context(), []string{"sh", "-c", `exec "$0" "$@" >/dev/full`}, "put", "key", "value", "--endpoints", c.GetEndpoints()[0], "--timeout", "1m")
	if output, err := put.CombinedOutput(); err == nil || !strings.Contains(string(output), "the write was applied") {
		t.Errorf("put with a full output device gave %q and error %v, expected a report of the applied write", output, err)
	}
}
