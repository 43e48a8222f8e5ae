package proxy

import (
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// pausableConn delivers no input while inputMutex is locked, so its client answers no PING.
type pausableConn struct {
	net.Conn
	inputMutex sync.Mutex
}

func (c *pausableConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	return byteCount, err
}

// Each put fits in a stream's window, so only the proxy's queue limits them. 21 fill what one client may have in flight.
// The replica is paused while the worker resumes, so the revisions show how many the proxy has started at once.
func TestSmallPutOvertakesPutsOfResumedWorker(t *testing.T) {
	t.Parallel()
	const putCount, valueBytes, maxPrecedingCount = 80, 200 << 10, 42
	const pauseDuration, startDuration = 1200 * time.Millisecond, 500 * time.Millisecond
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	socketPath := startUnixProxy(t, c.StartProxy())
	ctx, socket := newContext(t), &pausableConn{Conn: dialHeldConn(t, "unix", socketPath)}
	heavyConn, lightConn := newGRPCConn(t, socket, nil), newGRPCConn(t, dialHeldConn(t, "unix", socketPath), nil)
	smallPut := &pb.PutRequest{Key: []byte("small")}
	testutil.RequireResult(pb.NewKVClient(heavyConn).Put(ctx, smallPut))(t)
	firstRevision := testutil.RequireResult(pb.NewKVClient(lightConn).Put(ctx, smallPut))(t).Header.Revision + 1
	startPut := func(conn *grpc.ClientConn, request *pb.PutRequest) grpc.ClientStream {
		stream := testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Put_FullMethodName))(t)
		testutil.RequireNoError(t, stream.SendMsg(request))
		return stream
	}

	socket.inputMutex.Lock()
	resumeWorker := sync.OnceFunc(socket.inputMutex.Unlock)
	defer resumeWorker()
	streams := make([]grpc.ClientStream, putCount)
	for index := range streams {
		streams[index] = startPut(heavyConn, &pb.PutRequest{Key: []byte("large"), Value: make([]byte, valueBytes)})
	}
	time.Sleep(pauseDuration)
	c.Replicas[0].Pause()
	resumeWorker()
	time.Sleep(startDuration)
	smallStream := startPut(lightConn, smallPut)
	time.Sleep(startDuration)
	c.Replicas[0].Resume()

	var response pb.PutResponse
	testutil.RequireNoError(t, smallStream.RecvMsg(&response))
	precedingCount := response.Header.Revision - firstRevision
	t.Logf("%d of %d large puts precede the small one", precedingCount, putCount)
	if precedingCount > maxPrecedingCount {
		t.Errorf("precedingCount is %d, expected at most %d", precedingCount, maxPrecedingCount)
	}
	var previousRevision int64
	for index, stream := range streams {
		err := stream.RecvMsg(&response)
		// On a slow machine the worker is silent, or its puts wait, for long enough to be refused.
		if outcome.Classify(err) == outcome.NotExecuted {
			t.Logf("put %d was refused: %v", index, err)
			continue
		}
		testutil.RequireNoError(t, err)
		if response.Header.Revision <= previousRevision {
			t.Errorf("put %d has revision %d, expected more than %d", index, response.Header.Revision, previousRevision)
		}
		previousRevision = response.Header.Revision
	}
}
