package watch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const loadPrefix = "load/"

var newContext = testutil.NewContext

// runDirectAndProxied runs test against a single replica, and against a proxy of one.
func runDirectAndProxied(t *testing.T, flags []string, test func(*testing.T, *cluster.Cluster, *cluster.Endpoint)) {
	t.Parallel()
	t.Run("direct", func(t *testing.T) {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: flags})
		test(t, c, &c.Replicas[0].Endpoint)
	})
	t.Run("proxied", func(t *testing.T) {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
		test(t, c, c.StartProxy(flags...))
	})
}

func putKey(t *testing.T, client *clientv3.Client, key, value string, options ...clientv3.OpOption) (revision int64) {
	t.Helper()
	return testutil.RequireResult(client.Put(newContext(t), key, value, options...))(t).Header.Revision
}

// startLoad writes under loadPrefix until the returned function is called. Failed writes are allowed.
func startLoad(t *testing.T, client *clientv3.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var waitGroup sync.WaitGroup
	waitGroup.Go(func() {
		ticker := time.NewTicker(5 * time.Millisecond)
		defer ticker.Stop()
		for index := 0; ctx.Err() == nil; index++ {
			_, _ = client.Put(ctx, fmt.Sprint(loadPrefix, index%50), strings.Repeat("v", 300))
			<-ticker.C
		}
	})
	stop = func() {
		cancel()
		waitGroup.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// follower watches loadPrefix and expects every revision, so the test must write nothing else meanwhile.
type follower struct {
	nextRevision atomic.Int64
	failure      atomic.Pointer[error]
}

func startFollower(t *testing.T, client *clientv3.Client, startRevision int64) *follower {
	f := &follower{}
	f.nextRevision.Store(startRevision)
	responses := client.Watch(t.Context(), loadPrefix, clientv3.WithPrefix(), clientv3.WithRev(startRevision))
	go func() {
		err := f.checkResponses(responses)
		f.failure.Store(&err)
	}()
	return f
}

func (f *follower) checkResponses(responses clientv3.WatchChan) error {
	for response := range responses {
		if err := response.Err(); err != nil {
			return fmt.Errorf("%w (compact revision %d, reason %q)", err, response.CompactRevision, response.CancelReason)
		}
		for _, event := range response.Events {
			if expected := f.nextRevision.Load(); event.Kv.ModRevision != expected {
				return fmt.Errorf("received revision %d, expected %d", event.Kv.ModRevision, expected)
			}
			f.nextRevision.Add(1)
		}
	}
	return io.EOF
}

func (f *follower) waitForRevision(t *testing.T, revision int64) {
	t.Helper()
	cluster.WaitUntil(t, "the watch has caught up", func() error {
		if failure := f.failure.Load(); failure != nil {
			t.Fatalf("watch failed: %v", *failure)
		}
		if next := f.nextRevision.Load(); next <= revision {
			return fmt.Errorf("next revision is %d, expected more than %d", next, revision)
		}
		return nil
	})
}

// waitForEvents waits for count further events.
func (f *follower) waitForEvents(t *testing.T, count int64) {
	t.Helper()
	f.waitForRevision(t, f.nextRevision.Load()+count-1)
}

// openRawWatch returns a created watch that, unlike clientv3's, reads only on demand and has a small fixed window.
func openRawWatch(t *testing.T, c *cluster.Cluster, endpoint *cluster.Endpoint, request *pb.WatchCreateRequest) pb.Watch_WatchClient {
	t.Helper()
	config := c.BuildClientConfig(endpoint.ClientAddress)
	config.DialOptions = append(config.DialOptions, grpc.WithInitialWindowSize(1<<16))
	client := testutil.RequireResult(clientv3.New(config))(t)
	t.Cleanup(func() { client.Close() })
	stream := testutil.RequireResult(pb.NewWatchClient(client.ActiveConnection()).Watch(newContext(t)))(t)
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}); err != nil {
		t.Fatal(err)
	}
	if response := testutil.RequireResult(stream.Recv())(t); !response.Created || response.Canceled {
		t.Fatalf("received %v, expected a created response", response)
	}
	return stream
}

func sendHTTPRequest(t *testing.T, c *cluster.Cluster, method, url string, header http.Header) (statusCode int, body []byte) {
	t.Helper()
	request := testutil.RequireResult(http.NewRequestWithContext(t.Context(), method, url, nil))(t)
	maps.Copy(request.Header, header)
	response, err := c.NewHTTPClient().Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, testutil.RequireResult(io.ReadAll(response.Body))(t)
}

func waitForMetric(t *testing.T, c *cluster.Cluster, endpoint *cluster.Endpoint, name string, expected float64) {
	t.Helper()
	pattern := regexp.MustCompile("(?m)^" + regexp.QuoteMeta(name) + " (.+)$")
	cluster.WaitUntil(t, name+" has its value", func() error {
		_, body := sendHTTPRequest(t, c, http.MethodGet, endpoint.GetURL("/metrics"), nil)
		match := pattern.FindSubmatch(body)
		if match == nil {
			t.Fatalf("%s has no metric %s", endpoint.Name, name)
		}
		if value := testutil.RequireResult(strconv.ParseFloat(string(match[1]), 64))(t); value != expected {
			return fmt.Errorf("value is %v, expected %v", value, expected)
		}
		return nil
	})
}

// findUpstream returns the replica that answers the calls of client, a client of a proxy.
func findUpstream(t *testing.T, c *cluster.Cluster, client *clientv3.Client) *cluster.Replica {
	t.Helper()
	members := testutil.RequireResult(client.MemberList(newContext(t)))(t)
	for _, member := range members.Members {
		for _, replica := range c.Replicas {
			if member.ID == members.Header.MemberId && member.Name == replica.Name {
				return replica
			}
		}
	}
	t.Fatalf("member %x is not in %v", members.Header.MemberId, members.Members)
	return nil
}

// peerNetwork relays the peer connections of a cluster, and holds the bytes from and to an isolated replica.
type peerNetwork struct {
	// gates, by replica name, are locked during an isolation.
	gates map[string]*sync.RWMutex
}

// dialerNamePattern finds the name in the hello that starts a peer connection.
var dialerNamePattern = regexp.MustCompile(`"name":"(\w+)"`)

func (n peerNetwork) relayConnection(dialer net.Conn, targetName, targetAddress string) {
	defer dialer.Close()
	hello := make([]byte, 32<<10)
	count, _ := dialer.Read(hello)
	match := dialerNamePattern.FindSubmatch(hello[:count])
	if match == nil {
		return
	}
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	gates := []*sync.RWMutex{n.gates[string(match[1])], n.gates[targetName]}
	go copyThroughGates(target, io.MultiReader(bytes.NewReader(hello[:count]), dialer), gates)
	copyThroughGates(dialer, target, gates)
}

func copyThroughGates(destination io.WriteCloser, source io.Reader, gates []*sync.RWMutex) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		count, readErr := source.Read(buffer)
		for _, gate := range gates {
			gate.RLock()
			gate.RUnlock() //nolint:staticcheck // The lock only waits for the end of an isolation.
		}
		if _, writeErr := destination.Write(buffer[:count]); readErr != nil || writeErr != nil {
			return
		}
	}
}

// startIsolatableCluster returns a cluster, and a function that cuts one replica off from its peers while its clients still reach it.
func startIsolatableCluster(t *testing.T) (c *cluster.Cluster, isolate func(*cluster.Replica) (heal func())) {
	c = cluster.New(t, cluster.Options{})
	network := peerNetwork{gates: map[string]*sync.RWMutex{}}
	for _, replica := range c.Replicas {
		network.gates[replica.Name] = &sync.RWMutex{}
	}
	for _, replica := range c.Replicas {
		address := net.JoinHostPort(replica.Host, strconv.Itoa(cluster.PeerPort+1))
		replica.Arguments = append(replica.Arguments, "--listen-peer", address)
		listener := testutil.RequireResult(net.Listen("tcp", replica.PeerAddress))(t)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for dialer, err := listener.Accept(); err == nil; dialer, err = listener.Accept() {
				go network.relayConnection(dialer, replica.Name, address)
			}
		}()
	}
	c.StartAll()
	return c, func(replica *cluster.Replica) func() {
		network.gates[replica.Name].Lock()
		return network.gates[replica.Name].Unlock
	}
}
