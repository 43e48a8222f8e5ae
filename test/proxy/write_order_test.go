package proxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// heldConn keeps its output in the client while isHeld, as a full socket or a slow network does.
type heldConn struct {
	net.Conn
	mutex  sync.Mutex
	isHeld bool
	output bytes.Buffer
}

func (c *heldConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isHeld {
		return c.output.Write(data)
	}
	return c.Conn.Write(data)
}

// sendOutput sends what has been held so far, and sets isHeld.
func (c *heldConn) sendOutput(maxBytes int, isHeld bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, _ = c.Conn.Write(c.output.Next(maxBytes)) // The client notices a closed connection.
	c.isHeld = isHeld
}

func (c *heldConn) getHeldBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.Len()
}

// startUnixProxy starts a second process with the flags of proxy, and returns the path of its socket.
func startUnixProxy(t *testing.T, proxy *cluster.Endpoint) (socketPath string) {
	socketPath = filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	startSuccessor(t, proxy.Process, "--listen", "unix:"+socketPath).WaitForLog("serving clients")
	return socketPath
}

func dialHeldConn(t *testing.T, network, address string) *heldConn {
	conn := testutil.RequireResult(new(net.Dialer).DialContext(t.Context(), network, address))(t)
	t.Cleanup(func() { conn.Close() })
	return &heldConn{Conn: conn}
}

// newGRPCConn ignores the address. tlsConfig may be nil.
func newGRPCConn(t *testing.T, socket net.Conn, tlsConfig *tls.Config) *grpc.ClientConn {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		if tlsConfig == nil {
			return socket, nil
		}
		secured := tls.Client(socket, tlsConfig)
		return secured, secured.HandshakeContext(ctx)
	}
	conn := testutil.RequireResult(grpc.NewClient("passthrough:///localhost", grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func postPut(ctx context.Context, client *http.Client, url, key, value string) (isRedirected bool, _ error) {
	body := fmt.Sprintf(`{"key":%q,"value":%q}`, base64.StdEncoding.EncodeToString([]byte(key)), base64.StdEncoding.EncodeToString([]byte(value)))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return false, err
	}
	response, err := client.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
		err = errors.New(response.Status)
	}
	return response.Request.Response != nil, err
}

// Each change reaches the proxy only after a later write has returned, and its cancellation later still.
func TestChangeWhoseCancellationIsDelayedDoesNotFollowLaterWrite(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	proxy := c.StartProxy("--cores", "2")
	other, address := proxy.NewClient(), startUnixProxy(t, proxy)
	buildTLSConfig := func(protocols ...string) *tls.Config {
		config := c.BuildTLSConfig("root")
		config.ServerName, config.NextProtos = proxy.Host, protocols
		return config
	}
	// A sender returns a function that changes the key of leader.
	type sender func(socket net.Conn) func(ctx context.Context, leader *v3electionpb.LeaderKey) error
	useGRPC := func(method string, buildRequest func(*v3electionpb.LeaderKey) any, protocols ...string) sender {
		return func(socket net.Conn) func(context.Context, *v3electionpb.LeaderKey) error {
			conn := newGRPCConn(t, socket, buildTLSConfig(protocols...))
			return func(ctx context.Context, leader *v3electionpb.LeaderKey) error {
				return conn.Invoke(ctx, method, buildRequest(leader), new(pb.CompactionResponse))
			}
		}
	}
	buildPut := func(leader *v3electionpb.LeaderKey) any { return &pb.PutRequest{Key: leader.Key} }
	for name, newSender := range map[string]sender{
		"put":           useGRPC(pb.KV_Put_FullMethodName, buildPut, "h2"),
		"put-dual-alpn": useGRPC(pb.KV_Put_FullMethodName, buildPut, "h2", "http/1.1"),
		"unlock":        useGRPC("/v3lockpb.Lock/Unlock", func(leader *v3electionpb.LeaderKey) any { return &v3lockpb.UnlockRequest{Key: leader.Key} }, "h2"),
		"proclaim":      useGRPC("/v3electionpb.Election/Proclaim", func(leader *v3electionpb.LeaderKey) any { return &v3electionpb.ProclaimRequest{Leader: leader} }, "h2"),
		"no-epoch": useGRPC(coordinationpb.Coordination_Proclaim_FullMethodName, func(leader *v3electionpb.LeaderKey) any {
			return &coordinationpb.ProclaimRequest{Key: leader.Key, Lease: leader.Lease, Token: leader.Rev}
		}, "h2"),
		"resign": useGRPC("/v3electionpb.Election/Resign", func(leader *v3electionpb.LeaderKey) any { return &v3electionpb.ResignRequest{Leader: leader} }, "h2"),
		"json": func(socket net.Conn) func(context.Context, *v3electionpb.LeaderKey) error {
			dial := func(context.Context, string, string) (net.Conn, error) { return socket, nil }
			client := &http.Client{Transport: &http.Transport{DialContext: dial, TLSClientConfig: buildTLSConfig(), ForceAttemptHTTP2: true}}
			return func(ctx context.Context, leader *v3electionpb.LeaderKey) error {
				_, err := postPut(ctx, client, proxy.GetURL("/v3/kv/put"), string(leader.Key), "")
				return err
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, socket := newContext(t), dialHeldConn(t, "unix", address)
			kv := pb.NewKVClient(newGRPCConn(t, dialHeldConn(t, "unix", address), buildTLSConfig("h2")))
			leaseID := testutil.RequireResult(other.Grant(ctx, 600))(t).ID
			campaign := func(name string) *v3electionpb.LeaderKey {
				return testutil.RequireResult(v3electionpb.NewElectionClient(other.ActiveConnection()).Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: int64(leaseID)}))(t).Leader
			}
			sendChange, leader := newSender(socket), campaign(name)
			testutil.RequireNoError(t, sendChange(ctx, campaign("first-"+name)))
			waitForTransmission()
			socket.sendOutput(0, true)
			changeCtx, cancelChange := context.WithCancel(ctx)
			result := make(chan error)
			go func() { result <- sendChange(changeCtx, leader) }()
			testutil.WaitUntil(t, "the request is written", func() bool { return socket.getHeldBytes() > 0 })
			waitForTransmission()
			requestBytes := socket.getHeldBytes()
			cancelChange()
			t.Log("the change returned", <-result)
			revision := testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: leader.Key, Lease: int64(leaseID)}))(t).Header.Revision
			socket.sendOutput(requestBytes, true)
			waitForTransmission()
			// The unanswered connection delays other calls only briefly.
			testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("unrelated")}))(t)
			socket.sendOutput(socket.getHeldBytes(), false)
			testutil.RequireNoError(t, sendChange(ctx, campaign("last-"+name)))
			if kvs := testutil.RequireResult(other.Get(ctx, string(leader.Key)))(t).Kvs; len(kvs) != 1 || kvs[0].ModRevision != revision {
				t.Errorf("the key is %v, expected the value of revision %d", kvs, revision)
			}
		})
	}
}

func TestWritesOfSilentClientDelayNoOtherAndKeepTheirOrder(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	socketPath := startUnixProxy(t, c.StartProxy())
	socket, other := dialHeldConn(t, "unix", socketPath), pb.NewKVClient(dialWithoutRetries(t, "unix:"+socketPath))
	conn := newGRPCConn(t, socket, nil)
	testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t)
	const valueBytes = 1 << 10
	sendPuts := func() (streams []grpc.ClientStream) {
		socket.sendOutput(0, true)
		for range 4 {
			streams = append(streams, testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Put_FullMethodName))(t))
			testutil.RequireNoError(t, streams[len(streams)-1].SendMsg(&pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)}))
		}
		testutil.WaitUntil(t, "the puts are written", func() bool { return socket.getHeldBytes() > len(streams)*valueBytes })
		socket.sendOutput(socket.getHeldBytes(), true)
		waitForTransmission()
		return streams
	}
	streams := sendPuts()
	revision := testutil.RequireResult(other.Put(ctx, &pb.PutRequest{Key: []byte("other")}))(t).Header.Revision
	socket.sendOutput(socket.getHeldBytes(), false)
	for index, stream := range streams {
		var response pb.PutResponse
		// On a slow machine the client is silent for long enough to be refused.
		if err := stream.RecvMsg(&response); outcome.Classify(err) != outcome.NotExecuted {
			if revision++; response.GetHeader().GetRevision() != revision {
				t.Errorf("put %d returned %v and %v, expected revision %d", index, response.Header, err, revision)
			}
		}
	}
	if err := sendPuts()[0].RecvMsg(new(pb.PutResponse)); outcome.Classify(err) != outcome.NotExecuted {
		t.Errorf("the put of a client that stays silent returned %v, expected a refusal", err)
	}
}

func TestTimedOutRoleChangeDoesNotFollowLaterOne(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	// Each core has an upstream connection, which the calls of different connections use.
	relay := startDelayingRelay(t, c.StartProxy().ClientAddress)
	proxy := c.StartProxyTo([]string{relay.address}, "--cores", "2")
	addCtx, cancelAdd := context.WithCancel(ctx)
	go func() { _, _ = proxy.NewClient().RoleAdd(addCtx, delayMarker) }()
	continueAdd := <-relay.delays
	cancelAdd()
	var returnedCount atomic.Int64
	var calls sync.WaitGroup
	for index := range 4 {
		client := proxy.NewClient()
		calls.Go(func() {
			if _, err := client.RoleAdd(ctx, fmt.Sprint("role", index)); err != nil {
				t.Error(err)
			}
			returnedCount.Add(1)
		})
	}
	time.Sleep(500 * time.Millisecond)
	if count := returnedCount.Load(); count > 0 {
		t.Errorf("%d later changes have returned while the first can take effect, expected 0", count)
	}
	continueAdd()
	calls.Wait()
}

func TestReplacedProxyRedirectsJSONWrite(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	proxy := c.StartProxy("--linger", "1m")
	client := &http.Client{Transport: &http.Transport{}}
	// The watch keeps the predecessor from closing its idle connections.
	watch := testutil.RequireResult(pb.NewWatchClient(dialWithoutRetries(t, proxy.ClientAddress)).Watch(ctx))(t)
	testutil.RequireNoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
	testutil.RequireResult(watch.Recv())(t)
	testutil.RequireResult(postPut(ctx, client, proxy.GetURL("/v3/kv/put"), "key", ""))(t)
	replaceProxy(t, proxy.Process)
	isRedirected := testutil.RequireResult(postPut(ctx, client, proxy.GetURL("/v3/kv/put"), "key", ""))(t)
	version := testutil.RequireResult(c.NewClient().Get(ctx, "key"))(t).Kvs[0].Version
	if !isRedirected || version != 2 {
		t.Errorf("isRedirected is %t and the version %d, expected true and 2", isRedirected, version)
	}
}

// grpc-go does not repeat a refused call of over 256 KiB.
func TestReplacementWaitsForLargePutOfDistantClient(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	proxy := c.StartProxy()
	socket := dialHeldConn(t, "tcp", proxy.ClientAddress)
	conn := newGRPCConn(t, socket, nil)
	testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t)
	socket.sendOutput(0, true)
	waitForPut := startCall(t, conn, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 300<<10)}, new(pb.PutResponse))
	waitForTransmission()
	startSuccessor(t, proxy.Process)
	conn.WaitForStateChange(ctx, connectivity.Ready)
	waitForTransmission()
	socket.sendOutput(socket.getHeldBytes(), false)
	waitForPut()
}

func TestSuccessorWaitsForWriteOnSlowConnection(t *testing.T) {
	t.Parallel()
	c, ctx, key := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t), []byte("key")
	relay := startDelayingRelay(t, c.StartProxy().ClientAddress)
	proxy := c.StartProxyTo([]string{relay.address})
	startCall(t, dialWithoutRetries(t, proxy.ClientAddress), pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Value: []byte(delayMarker)}, new(pb.PutResponse))
	time.AfterFunc(7*time.Second, <-relay.delays)
	replaceProxy(t, proxy.Process)
	if testutil.RequireResult(pb.NewKVClient(dialWithoutRetries(t, proxy.ClientAddress)).Range(ctx, &pb.RangeRequest{Key: key}))(t).Count != 1 {
		t.Error("the successor has answered a read before the predecessor's put took effect")
	}
}
