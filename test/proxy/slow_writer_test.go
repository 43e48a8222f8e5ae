package proxy

import (
	"context"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// delayedInputConn delays the result of each Read by the current value of delay.
type delayedInputConn struct {
	net.Conn
	delay *atomic.Int64
}

func (c delayedInputConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(c.delay.Load()))
	return byteCount, err
}

// startSlowWorker starts a proxy on a Unix socket, and a client of it that handles its input after inputDelay.
func startSlowWorker(t *testing.T, inputDelay time.Duration) (proxy *cluster.Process, address string, slow pb.KVClient) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	socketPath := filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	address = "unix:" + socketPath
	proxy = cluster.NewProcess(t, "proxy", "proxy", "--listen", address, "--endpoints", c.Replicas[0].ClientAddress)
	proxy.Start()
	proxy.WaitForLog("serving clients")
	var delay atomic.Int64
	dialSocket := func(ctx context.Context, _ string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
		return delayedInputConn{socket, &delay}, err
	}
	conn := testutil.RequireResult(grpc.NewClient(address, grpc.WithContextDialer(dialSocket), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	t.Cleanup(func() { _ = conn.Close() })
	slow = pb.NewKVClient(conn)
	testutil.RequireResult(slow.Put(t.Context(), &pb.PutRequest{Key: []byte("slow")}))(t)
	delay.Store(int64(inputDelay))
	return proxy, address, slow
}

func startSlowPut(ctx context.Context, slow pb.KVClient) <-chan error {
	results := make(chan error, 1)
	go func() {
		_, err := slow.Put(ctx, &pb.PutRequest{Key: []byte("slow")})
		results <- err
	}()
	return results
}

func TestKnownIssueSlowWriterDelaysOtherWorkers(t *testing.T) {
	testutil.ExpectFailure(t)
	const maxLatency = 500 * time.Millisecond
	_, address, slow := startSlowWorker(t, 600*time.Millisecond)
	healthy, ctx := pb.NewKVClient(dialWithoutRetries(t, address)), newContext(t)
	results := startSlowPut(ctx, slow)
	for ; len(results) == 0; time.Sleep(10 * time.Millisecond) {
		startTime := time.Now()
		testutil.RequireResult(healthy.Put(ctx, &pb.PutRequest{Key: []byte("healthy")}))(t)
		if latency := time.Since(startTime); latency > maxLatency {
			t.Fatalf("a put of another worker took %v, expected at most %v", latency, maxLatency)
		}
	}
	testutil.RequireNoError(t, <-results)
}

func TestKnownIssueReplacementRefusesWriteOfVerySlowWorker(t *testing.T) {
	testutil.ExpectFailure(t)
	proxy, _, slow := startSlowWorker(t, 1300*time.Millisecond)
	// The first put is the control without --replace.
	testutil.RequireNoError(t, <-startSlowPut(t.Context(), slow))
	for _, replacementDelay := range []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second} {
		results := startSlowPut(t.Context(), slow)
		time.Sleep(replacementDelay)
		proxy = replaceProxy(t, proxy)
		if err := <-results; err != nil {
			t.Fatalf("a put that started %v before --replace returned %v, expected success", replacementDelay, err)
		}
	}
}
