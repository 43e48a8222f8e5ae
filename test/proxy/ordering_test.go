package proxy

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startCall sends request, and returns a function that waits for the response.
func startCall(t *testing.T, conn *grpc.ClientConn, method string, request, response proto.Message) (waitForResponse func()) {
	stream := testutil.RequireResult(conn.NewStream(newContext(t), &grpc.StreamDesc{}, method))(t)
	testutil.RequireNoError(t, stream.SendMsg(request))
	return func() { testutil.RequireNoError(t, stream.RecvMsg(response)) }
}

// waitForTransmission returns once a client of a paused process has probably written its frames, which no response can confirm.
func waitForTransmission() { time.Sleep(100 * time.Millisecond) }

func TestWriteThatTimedOutDuringPauseDoesNotFollowLaterWrite(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, coreCount := range []string{"1", "2"} {
		proxy, ctx, key := c.StartProxy("--cores", coreCount), newContext(t), []byte("key")
		first, second := pb.NewKVClient(dialWithoutRetries(t, proxy.ClientAddress)), dialWithoutRetries(t, proxy.ClientAddress)
		for _, putCount := range []int{1, 1, 8} {
			testutil.RequireResult(first.Put(ctx, &pb.PutRequest{Key: key}))(t)
			startCall(t, second, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, new(pb.RangeResponse))()
			proxy.Pause()
			startCall(t, second, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, new(pb.RangeResponse))
			waitForTransmission()
			shortCtx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
			var puts sync.WaitGroup
			for range putCount {
				puts.Go(func() { _, _ = first.Put(shortCtx, &pb.PutRequest{Key: key, Value: []byte("timed out")}) })
			}
			puts.Wait()
			cancel()
			waitForTransmission()
			waitForPut := startCall(t, second, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Value: []byte("later")}, new(pb.PutResponse))
			waitForTransmission()
			proxy.Resume()
			waitForPut()
			if value := testutil.RequireResult(first.Range(ctx, &pb.RangeRequest{Key: key}))(t).Kvs[0].Value; string(value) != "later" {
				t.Fatalf("with %s cores the value is %q, expected that of the later put", coreCount, value)
			}
		}
	}
}

func TestJSONWriteThatTimedOutDuringPauseIsNotExecuted(t *testing.T) {
	t.Parallel()
	for _, useTLS := range []bool{false, true} {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: useTLS})
		proxy, ctx := c.StartProxy(), newContext(t)
		client, httpClient := proxy.NewClient(), &http.Client{Transport: &http.Transport{TLSClientConfig: c.BuildTLSConfig("root")}}
		postPut := func(ctx context.Context) error {
			request := testutil.RequireResult(http.NewRequestWithContext(ctx, http.MethodPost, proxy.GetURL("/v3/kv/put"), strings.NewReader(`{"key":"a2V5"}`)))(t)
			response, err := httpClient.Do(request)
			if err == nil {
				defer response.Body.Close()
				_, err = io.Copy(io.Discard, response.Body)
			}
			return err
		}
		for trial := range int64(3) {
			testutil.RequireNoError(t, postPut(ctx))
			proxy.Pause()
			shortCtx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
			_ = postPut(shortCtx)
			cancel()
			waitForTransmission()
			proxy.Resume()
			waitForTransmission()
			if version := testutil.RequireResult(client.Get(ctx, "key"))(t).Kvs[0].Version; version != trial+1 {
				t.Fatalf("with useTLS %t the key has version %d, expected %d", useTLS, version, trial+1)
			}
		}
	}
}

// delayingRelay forwards TCP connections, and holds back the requests of a connection from the first that contains delayMarker.
type delayingRelay struct {
	address string
	// delays receives a function for each delayed connection, which lets it continue.
	delays chan func()
}

const delayMarker = "delay this request"

func startDelayingRelay(t *testing.T, target string) *delayingRelay {
	listener := testutil.RequireResult(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	relay := &delayingRelay{address: listener.Addr().String(), delays: make(chan func(), 16)}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := new(net.Dialer).DialContext(t.Context(), "tcp", target); err == nil {
				go relay.copyBytes(t.Context(), server, client, true)
				go relay.copyBytes(t.Context(), client, server, false)
			}
		}
	}()
	return relay
}

func (r *delayingRelay) copyBytes(testCtx context.Context, destination, source net.Conn, isRequest bool) {
	defer destination.Close()
	buffer := make([]byte, 1<<16)
	for byteCount, err := source.Read(buffer); err == nil; byteCount, err = source.Read(buffer) {
		if isRequest && strings.Contains(string(buffer[:byteCount]), delayMarker) {
			ctx, cancel := context.WithCancel(testCtx)
			r.delays <- cancel
			<-ctx.Done()
			// An end of file in the same read would make the server drop the request.
			defer func() { <-testCtx.Done() }()
		}
		_, _ = destination.Write(buffer[:byteCount]) // The other direction notices a closed connection.
	}
}

func TestSerializableReadSeesWriteWithSeparateResponse(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	replicas := []*cluster.Endpoint{&c.Replicas[0].Endpoint, &c.Replicas[1].Endpoint, &c.Replicas[2].Endpoint}
	proxy := c.StartProxyTo([]string{c.ListReplicasExcept(c.WaitForLeader())[0].ClientAddress}, "--rebalance-interval", "1h")
	conn, ctx := dialWithoutRetries(t, proxy.ClientAddress), newContext(t)
	// The second size makes the read's response travel separately too.
	for _, valueBytes := range []int{16 << 10, 200 << 10} {
		put := &pb.PutRequest{Key: fmt.Append(nil, valueBytes), Value: make([]byte, valueBytes), PrevKv: true}
		for range 10 {
			follower := findUpstream(proxy, replicas)
			follower.Pause()
			revision := testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, put))(t).Header.Revision
			var read pb.RangeResponse
			waitForRead := startCall(t, conn, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: put.Key, Serializable: true}, &read)
			time.Sleep(5 * time.Millisecond)
			follower.Resume()
			if waitForRead(); read.Header.Revision < revision {
				t.Fatalf("a read of %d bytes has revision %d, expected at least %d", valueBytes, read.Header.Revision, revision)
			}
		}
	}
}

func TestEveryKindOfReadWaitsForCanceledWrite(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	// Behind a rack proxy, the host discovers no path around the relay. Each of its cores has a connection, and one carries the writes.
	relay, ctx, key := startDelayingRelay(t, c.StartProxy().ClientAddress), newContext(t), []byte("key")
	proxy := c.StartProxyTo([]string{relay.address}, "--cores", "2")
	leaseID := int64(testutil.RequireResult(c.NewClient().Grant(ctx, 600))(t).ID)
	var conns []*grpc.ClientConn
	for range 4 {
		conns = append(conns, dialWithoutRetries(t, proxy.ClientAddress))
		testutil.RequireResult(pb.NewKVClient(conns[len(conns)-1]).Put(ctx, &pb.PutRequest{Key: []byte("other")}))(t)
	}
	putCtx, cancelPut := context.WithCancel(ctx)
	go func() {
		_, _ = pb.NewKVClient(conns[0]).Put(putCtx, &pb.PutRequest{Key: key, Value: []byte(delayMarker), Lease: leaseID})
	}()
	continuePut := <-relay.delays
	cancelPut()
	waitForTransmission()
	countKeysByRead := map[string]func() int{}
	for index, conn := range conns {
		list, stream, lease := new(pb.RangeResponse), new(pb.RangeStreamResponse), new(pb.LeaseTimeToLiveResponse)
		waitForList := startCall(t, conn, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key, Serializable: true}, list)
		waitForStream := startCall(t, conn, pb.KV_RangeStream_FullMethodName, &pb.RangeRequest{Key: key}, stream)
		waitForLease := startCall(t, conn, pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: leaseID, Keys: true}, lease)
		countKeysByRead[fmt.Sprint("serializable Range ", index)] = func() int { waitForList(); return len(list.Kvs) }
		countKeysByRead[fmt.Sprint("RangeStream ", index)] = func() int { waitForStream(); return len(stream.RangeResponse.Kvs) }
		countKeysByRead[fmt.Sprint("LeaseTimeToLive ", index)] = func() int { waitForLease(); return len(lease.Keys) }
	}
	waitForTransmission()
	continuePut()
	expectedCount := len(testutil.RequireResult(pb.NewKVClient(conns[0]).Range(ctx, &pb.RangeRequest{Key: key}))(t).Kvs)
	for read, countKeys := range countKeysByRead {
		if count := countKeys(); count != expectedCount {
			t.Errorf("%s found %d keys, but a later read found %d", read, count, expectedCount)
		}
	}
}

// After the pause, more sockets are ready than one poll reads, and the one with the cancellation is the last.
func TestReadAfterPauseWaitsForCancellationBehindManyConnections(t *testing.T) {
	t.Parallel()
	const readerCount, otherCount = 4, 200
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	relay, ctx, read := startDelayingRelay(t, c.StartProxy().ClientAddress), newContext(t), &pb.RangeRequest{Key: []byte("key")}
	proxy := c.StartProxyTo([]string{relay.address}, "--cores", "2")
	conns := make([]*grpc.ClientConn, readerCount+otherCount+1)
	for index := range conns {
		conns[index] = dialWithoutRetries(t, proxy.ClientAddress)
		testutil.RequireResult(pb.NewKVClient(conns[index]).Range(ctx, read))(t)
	}
	writer := pb.NewKVClient(conns[readerCount+otherCount])
	putCtx, cancelPut := context.WithCancel(ctx)
	go func() { _, _ = writer.Put(putCtx, &pb.PutRequest{Key: read.Key, Value: []byte(delayMarker)}) }()
	continuePut := <-relay.delays
	proxy.Pause()
	for _, conn := range conns[:readerCount+otherCount] {
		startCall(t, conn, pb.KV_Range_FullMethodName, read, new(pb.RangeResponse))
	}
	waitForTransmission()
	cancelPut()
	waitForTransmission()
	var responses [readerCount]pb.RangeResponse
	var waitForResponses []func()
	for index := range responses {
		waitForResponses = append(waitForResponses, startCall(t, conns[index], pb.KV_Range_FullMethodName, read, &responses[index]))
	}
	waitForTransmission()
	proxy.Resume()
	waitForTransmission()
	continuePut()
	expectedCount := testutil.RequireResult(writer.Range(ctx, read))(t).Count
	for index, waitForResponse := range waitForResponses {
		if waitForResponse(); responses[index].Count != expectedCount {
			t.Errorf("read %d found %d keys, but a later read found %d", index, responses[index].Count, expectedCount)
		}
	}
}

func TestDelayedWriteDoesNotFollowWriteOfRestartedProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	rack, ctx, key := c.StartProxy(), newContext(t), []byte("key")
	relay, directory := startDelayingRelay(t, rack.ClientAddress), testutil.MakeMemoryDirectory(t)+"/run"
	startHost := func() (*cluster.Process, pb.KVClient) {
		testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
		host := cluster.NewProcess(t, "host", "proxy", "--listen", "unix:"+directory+"/socket", "--endpoints", relay.address)
		host.Start()
		host.WaitForLog("serving clients")
		return host, pb.NewKVClient(dialWithoutRetries(t, "unix:"+directory+"/socket"))
	}
	host, former := startHost()
	go func() { _, _ = former.Put(ctx, &pb.PutRequest{Key: key, Value: []byte(delayMarker)}) }()
	continuePut := <-relay.delays
	host.Kill()
	testutil.RequireNoError(t, os.Rename(directory, directory+".former"))
	_, restarted := startHost()
	testutil.RequireResult(restarted.Put(ctx, &pb.PutRequest{Key: key, Value: []byte("later")}))(t)
	continuePut()
	waitForTransmission()
	// This put follows the delayed one through the rack proxy.
	previous := testutil.RequireResult(pb.NewKVClient(dialWithoutRetries(t, rack.ClientAddress)).Put(ctx, &pb.PutRequest{Key: key, PrevKv: true}))(t).PrevKv
	if string(previous.Value) != "later" {
		t.Errorf("the value is %q, expected that of the restarted proxy", previous.Value)
	}
}
