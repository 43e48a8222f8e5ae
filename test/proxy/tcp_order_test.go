package proxy

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quorate/internal/platform/memory"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// delayedReadConnection delays the result of each Read.
type delayedReadConnection struct {
	net.Conn
	delay time.Duration
}

func (c delayedReadConnection) Read(buffer []byte) (int, error) {
	defer time.Sleep(c.delay)
	return c.Conn.Read(buffer)
}

func TestKnownIssueCanceledWriteOfSlowTCPConnectionFollowsLaterWrite(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	proxy, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy(), newContext(t)
	socket, other := dialHeldConn(t, "tcp", proxy.ClientAddress), proxy.NewClient()
	kv := pb.NewKVClient(newGRPCConn(t, slowReadConnection{socket}, nil))
	testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t)
	testutil.RequireResult(kv.Range(ctx, &pb.RangeRequest{Key: []byte("key")}))(t)
	waitForTransmission()
	socket.sendOutput(0, true)
	const valueBytes = 1000
	putCtx, cancelPut := context.WithCancel(ctx)
	go func() { _, _ = kv.Put(putCtx, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)}) }()
	testutil.WaitUntil(t, "the request is written", func() bool { return socket.getHeldBytes() > valueBytes })
	requestBytes := socket.getHeldBytes()
	cancelPut()
	testutil.WaitUntil(t, "the cancellation is written", func() bool { return socket.getHeldBytes() > requestBytes })
	testutil.RequireResult(other.Put(ctx, "key", "later"))(t)
	socket.sendOutput(requestBytes, true)
	time.Sleep(time.Second)
	socket.sendOutput(socket.getHeldBytes(), false)
	testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("last")}))(t)
	if value := testutil.RequireResult(other.Get(ctx, "key"))(t).Kvs[0].Value; string(value) != "later" {
		t.Errorf("the value has %d bytes, expected that of the later put", len(value))
	}
}

func TestPipelinedWritesOfSlowTCPConnectionKeepTheirOrder(t *testing.T) {
	t.Parallel()
	proxy, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy("--cores", "2"), newContext(t)
	conn, other := newGRPCConn(t, delayedReadConnection{dialHeldConn(t, "tcp", proxy.ClientAddress), 40 * time.Millisecond}, nil), proxy.NewClient()
	var streams []grpc.ClientStream
	for index := range 200 {
		stream := testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Put_FullMethodName))(t)
		testutil.RequireNoError(t, stream.SendMsg(&pb.PutRequest{Key: fmt.Append(nil, index%20)}))
		testutil.RequireResult(other.Get(ctx, fmt.Sprint(index%7)))(t)
		streams = append(streams, stream)
		time.Sleep(3 * time.Millisecond)
	}
	for index, stream := range streams {
		var response pb.PutResponse
		if testutil.RequireNoError(t, stream.RecvMsg(&response)); response.Header.Revision != int64(index+2) {
			t.Fatalf("put %d has revision %d, expected %d", index, response.Header.Revision, index+2)
		}
	}
}

// PINGs for each write of a distant client would delay all other clients.
func TestWriteOfSlowTCPConnectionWaitsForNoPing(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	socket := dialHeldConn(t, "tcp", c.StartProxy().ClientAddress)
	conn := newGRPCConn(t, delayedReadConnection{socket, 40 * time.Millisecond}, nil)
	testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("first")}))(t)
	socket.sendOutput(0, true)
	const valueBytes = 1000
	startCall(t, conn, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("second"), Value: make([]byte, valueBytes)}, new(pb.PutResponse))
	testutil.WaitUntil(t, "the request is written", func() bool { return socket.getHeldBytes() > valueBytes })
	socket.sendOutput(socket.getHeldBytes(), true)
	cluster.WaitForKeyCount(t, c.NewClient(), "second", 1)
}

// It measures a latency, so it does not run beside other tests, and excludes the disk and the handshakes.
func TestFirstWritesOfDistantClientsDelayNoOther(t *testing.T) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--data-dir", testutil.MakeMemoryDirectory(t)}})
	proxy, ctx := c.StartProxy(), newContext(t)
	local, put := pb.NewKVClient(dialWithoutRetries(t, proxy.ClientAddress)), &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 60_000)}
	testutil.RequireResult(local.Put(ctx, put))(t)
	var readers, writers errgroup.Group
	var distantConns [100]*grpc.ClientConn
	for index := range distantConns {
		socket := testutil.RequireResult(net.Dial("tcp", proxy.ClientAddress))(t)
		distantConns[index] = newGRPCConn(t, delayedReadConnection{socket, 200 * time.Millisecond}, nil)
		readers.Go(func() error {
			_, err := pb.NewKVClient(distantConns[index]).Range(ctx, &pb.RangeRequest{Key: []byte("absent")})
			return err
		})
	}
	testutil.RequireNoError(t, readers.Wait())
	for index, distant := range distantConns {
		writers.Go(func() error {
			defer distant.Close()
			// The interval exceeds the CPU time of a put, but is far below the wait for its PINGs.
			time.Sleep(time.Duration(index) * 10 * time.Millisecond)
			_, err := pb.NewKVClient(distant).Put(ctx, put)
			return err
		})
	}
	checkLocalPutLatency(t, local, put, &writers)
}

func TestBurstOfDistantClientsDelaysNoOther(t *testing.T) {
	if memory.IsRaceBuild() {
		t.Skip("with the race detector, the CPU time of the burst alone can exceed the latency limit")
	}
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--data-dir", testutil.MakeMemoryDirectory(t)}})
	proxy, ctx := c.StartProxy(), newContext(t)
	local, put := pb.NewKVClient(dialWithoutRetries(t, proxy.ClientAddress)), &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 60_000)}
	testutil.RequireResult(local.Put(ctx, put))(t)
	var writers errgroup.Group
	for range 100 {
		socket := testutil.RequireResult(net.Dial("tcp", proxy.ClientAddress))(t)
		distant := newGRPCConn(t, delayedReadConnection{socket, 200 * time.Millisecond}, nil)
		writers.Go(func() error {
			defer distant.Close()
			_, err := pb.NewKVClient(distant).Put(ctx, put)
			return err
		})
	}
	checkLocalPutLatency(t, local, put, &writers)
}

func checkLocalPutLatency(t *testing.T, local pb.KVClient, put *pb.PutRequest, writers *errgroup.Group) {
	ctx := newContext(t)
	var maxLatency time.Duration
	for endTime := time.Now().Add(2 * time.Second); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
		startTime := time.Now()
		testutil.RequireResult(local.Put(ctx, put))(t)
		maxLatency = max(maxLatency, time.Since(startTime))
	}
	if testutil.RequireNoError(t, writers.Wait()); maxLatency > 150*time.Millisecond {
		t.Errorf("a local put took %v, expected at most 150ms", maxLatency)
	}
}

// A congestion that starts suddenly delays the first ACK beyond the 3 s after which a write on a Unix socket is refused.
func TestChangesOverTCPOutlastCongestion(t *testing.T) {
	t.Parallel()
	proxy, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy(), newContext(t)
	socket, other := dialHeldConn(t, "tcp", proxy.ClientAddress), proxy.NewClient()
	conn := newGRPCConn(t, socket, nil)
	testutil.RequireResult(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("key")}))(t)
	socket.sendOutput(0, true)
	const keyBytes = 1000
	key := slices.Repeat([]byte("k"), keyBytes)
	waitForPut := startCall(t, conn, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key}, new(pb.PutResponse))
	waitForUnlock := startCall(t, conn, "/v3lockpb.Lock/Unlock", &v3lockpb.UnlockRequest{Key: key}, new(v3lockpb.UnlockResponse))
	testutil.WaitUntil(t, "the requests are written", func() bool { return socket.getHeldBytes() > 2*keyBytes })
	socket.sendOutput(socket.getHeldBytes(), true)
	time.Sleep(5 * time.Second)
	testutil.RequireResult(other.Put(ctx, "other", ""))(t)
	socket.sendOutput(socket.getHeldBytes(), false)
	waitForPut()
	waitForUnlock()
}

func TestSilentClientHoldsNoSlotOfLockService(t *testing.T) { checkSlotsOfSilentClient(t, false) }

func TestSilentClientThatHasWrittenHoldsNoSlotOfLockService(t *testing.T) {
	checkSlotsOfSilentClient(t, true)
}

// The lock service of a proxy with one core has 128 slots.
func checkSlotsOfSilentClient(t *testing.T, hasWritten bool) {
	t.Parallel()
	const callCount = 130
	proxy, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy("--cores", "1"), newContext(t)
	socket := dialHeldConn(t, "tcp", proxy.ClientAddress)
	conn := newGRPCConn(t, socket, nil)
	testutil.RequireResult(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("key")}))(t)
	if hasWritten {
		testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t)
	}
	socket.sendOutput(0, true)
	const keyBytes = 200
	for range callCount {
		stream := testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, "/v3lockpb.Lock/Unlock"))(t)
		testutil.RequireNoError(t, stream.SendMsg(&v3lockpb.UnlockRequest{Key: make([]byte, keyBytes)}))
	}
	testutil.WaitUntil(t, "the requests are written", func() bool { return socket.getHeldBytes() > callCount*keyBytes })
	waitForTransmission()
	socket.sendOutput(socket.getHeldBytes(), true)
	waitForTransmission()
	unlockCtx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	testutil.RequireResult(v3lockpb.NewLockClient(dialWithoutRetries(t, proxy.ClientAddress)).Unlock(unlockCtx, &v3lockpb.UnlockRequest{Key: []byte("other")}))(t)
}
