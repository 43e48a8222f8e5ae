package watch

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
	"quorate/test/cluster"
)

// These tests use one replica. A proxy then fails over to a second connection to it, which a stall of the replica cannot cause.

// callLoad sends one request many times, and counts the outcomes.
type callLoad struct {
	method  *rpc.Method
	request []byte
	// shouldRepeat makes each response start another call.
	shouldRepeat               atomic.Bool
	calls                      sync.WaitGroup
	successCount, refusalCount atomic.Int64
	failure                    atomic.Pointer[error]
}

func newCallLoad(t *testing.T, path string, request proto.Message) *callLoad {
	return &callLoad{method: rpc.NewMethod(path), request: testutil.RequireResult(proto.Marshal(request))(t)}
}

// startCalls opens a connection and starts callCount concurrent calls on it.
func (l *callLoad) startCalls(t *testing.T, address string, callCount int) {
	conn := testutil.RequireResult(rpc.Dial(newContext(t), address, rpc.ClientOptions{Poller: reactortest.StartGroup(t).SelectPoller()}))(t)
	t.Cleanup(conn.Close)
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	l.calls.Add(callCount)
	for range callCount {
		conn.Call(&flushQueue, l.method, l.request, loadConnection{l, conn})
	}
}

// stopAndCheck fails the test if a call ended with anything but a response or a refusal.
func (l *callLoad) stopAndCheck(t *testing.T) {
	t.Helper()
	l.shouldRepeat.Store(false)
	l.calls.Wait()
	if failure := l.failure.Load(); failure != nil {
		t.Errorf("a call returned %v, expected a response or %v", *failure, rpctypes.ErrGRPCRequestTooManyRequests)
	}
}

type loadConnection struct {
	*callLoad
	conn *rpc.ClientConn
}

func (c loadConnection) HandleResponse(flushQueue *rpc.FlushQueue, _ []byte, err error) {
	switch {
	case err == nil:
		c.successCount.Add(1)
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
		c.refusalCount.Add(1)
	default:
		c.failure.CompareAndSwap(nil, &err)
	}
	if c.shouldRepeat.Load() && c.failure.Load() == nil {
		c.conn.Call(flushQueue, c.method, c.request, c)
	} else {
		c.calls.Done()
	}
}

// writeUnderLoad writes under loadPrefix for duration. Every write must be acknowledged or refused, and every event must arrive.
func writeUnderLoad(t *testing.T, proxy *cluster.Endpoint, client *clientv3.Client, f *follower, duration time.Duration) {
	t.Helper()
	loadContext, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var revision int64
	for loadContext.Err() == nil || revision == 0 {
		if response, err := client.Put(newContext(t), loadPrefix, ""); err == nil {
			revision = response.Header.Revision
		} else if !errors.Is(err, rpctypes.ErrTooManyRequests) {
			t.Errorf("put returned %v, expected a response or %v", err, rpctypes.ErrTooManyRequests)
			break
		}
	}
	f.waitForRevision(t, revision)
	if count := strings.Count(proxy.ReadLog(), "using upstream"); count != 1 {
		t.Errorf("the proxy used %d connections, expected 1", count)
	}
}

func TestSaturatedProxyKeepsItsReplica(t *testing.T) {
	const connectionCount, callsPerConnection = 300, 200
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy := c.StartProxy()
	client := proxy.NewClient()
	f := startFollower(t, client, putKey(t, client, "value", strings.Repeat("v", 1<<10))+1)
	load := newCallLoad(t, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("value")})
	load.shouldRepeat.Store(true)
	defer load.stopAndCheck(t)
	for range connectionCount {
		load.startCalls(t, proxy.ClientAddress, callsPerConnection)
	}
	writeUnderLoad(t, proxy, client, f, 3*time.Second)
}

// throttledWriter passes at most one Write per interval.
type throttledWriter struct {
	io.Writer
	interval time.Duration
}

func (w throttledWriter) Write(data []byte) (int, error) {
	time.Sleep(w.interval)
	return w.Writer.Write(data)
}

// startThrottledRelay returns an address whose connections each receive at most 32 KiB per interval from targetAddress.
func startThrottledRelay(t *testing.T, targetAddress string, interval time.Duration) string {
	listener := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for dialer, err := listener.Accept(); err == nil; dialer, err = listener.Accept() {
			go func() {
				defer dialer.Close()
				if target, err := net.Dial("tcp", targetAddress); err == nil {
					go copyThroughGates(target, dialer, nil)
					_, _ = io.Copy(throttledWriter{dialer, interval}, target)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// startProxyOnThrottledLink makes the replica advertise the relay, because the proxy would rightly prefer a faster address.
func startProxyOnThrottledLink(t *testing.T, interval time.Duration) *cluster.Endpoint {
	c := cluster.New(t, cluster.Options{ReplicaCount: 1})
	replica := c.Replicas[0]
	address := startThrottledRelay(t, replica.ClientAddress, interval)
	replica.Arguments = append(replica.Arguments, "--advertise-client", address)
	c.StartAll()
	return c.StartProxyTo([]string{address})
}

// Each response waits behind megabytes of others, while a new connection is answered at once.
func TestProxyOnSaturatedLinkKeepsItsReplica(t *testing.T) {
	proxy := startProxyOnThrottledLink(t, 4*time.Millisecond)
	client := proxy.NewClient()
	f := startFollower(t, client, putKey(t, client, "value", strings.Repeat("v", 1<<20))+1)
	load := newCallLoad(t, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("value")})
	load.shouldRepeat.Store(true)
	defer load.stopAndCheck(t)
	load.startCalls(t, proxy.ClientAddress, 8)
	writeUnderLoad(t, proxy, client, f, 3*time.Second)
}

func TestWritesThatProxyRefusesAreNotExecuted(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]struct{ valueBytes, callCount int }{"calls": {1, 17_000}, "bytes": {15 << 10, 10_000}} {
		t.Run(name, func(t *testing.T) {
			c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
			proxy := c.StartProxy()
			load := newCallLoad(t, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, limits.valueBytes)})
			c.Replicas[0].Pause()
			load.startCalls(t, proxy.ClientAddress, limits.callCount)
			testutil.WaitUntil(t, "the proxy refuses a put", func() bool { return load.refusalCount.Load() > 0 })
			c.Replicas[0].Resume()
			load.stopAndCheck(t)
			// This put fails unless the answered calls have released their share of the limits.
			response := testutil.RequireResult(proxy.NewClient().Put(newContext(t), "key", strings.Repeat("v", limits.valueBytes), clientv3.WithPrevKV()))(t)
			if version, expected := response.PrevKv.Version, load.successCount.Load(); version != expected {
				t.Errorf("version is %d after %d acknowledged puts", version, expected)
			}
		})
	}
}
