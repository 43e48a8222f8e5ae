package watch

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

var replicaCores = flag.String("replica-cores", "", "cores of each replica in the benchmarks, such as 0-2,3-5,6-8,9-11,12-14")

func getCorePrefix(index int) []string {
	if *replicaCores == "" {
		return nil
	}
	return []string{"taskset", "-c", strings.Split(*replicaCores, ",")[index]}
}

// startSecureCluster starts five replicas with mutual TLS and auth, and returns a client of the user root.
func startSecureCluster(b *testing.B) (*cluster.Cluster, *clientv3.Client) {
	c := cluster.Start(b, cluster.Options{ReplicaCount: 5, UseTLS: true, GetCommandPrefix: getCorePrefix})
	client := c.NewClient()
	testutil.RequireResult(client.UserAdd(b.Context(), "root", "password"))(b)
	testutil.RequireResult(client.UserGrantRole(b.Context(), "root", "root"))(b)
	testutil.RequireResult(client.AuthEnable(b.Context()))(b)
	return c, client
}

// resumeHistory writes a fleet's changes, one per revision, and records the revisions of each watched prefix.
type resumeHistory struct {
	b         *testing.B
	mutex     sync.Mutex
	revisions map[string][]int64
	slots     chan struct{}
}

type resumePut struct {
	history *resumeHistory
	prefix  string
}

func (p resumePut) HandleResponse(_ *rpc.FlushQueue, response []byte, err error) {
	h := p.history
	var put pb.PutResponse
	if err := cmp.Or(err, proto.Unmarshal(response, &put)); err != nil {
		h.b.Errorf("put under %s: %v", p.prefix, err)
	}
	h.mutex.Lock()
	h.revisions[p.prefix] = append(h.revisions[p.prefix], put.Header.GetRevision())
	h.mutex.Unlock()
	<-h.slots
}

// listWatchedPrefixes returns a worker's lock, host, pool and global prefix.
func listWatchedPrefixes(host int) []string {
	return []string{fmt.Sprintf("lock/%04d/", rand.IntN(8000)), fmt.Sprintf("host/%04d/", host), fmt.Sprintf("pool/%03d/", host/30), "global/"}
}

func (h *resumeHistory) writeChanges(conn *rpc.ClientConn, changeCount int) {
	method := rpc.NewMethod(pb.KV_Put_FullMethodName)
	var flushQueue rpc.FlushQueue
	for index := range changeCount {
		class, _ := slices.BinarySearch([]int{17_999, 19_899, 19_999}, rand.IntN(20_001))
		prefix := listWatchedPrefixes(rand.IntN(3000))[class]
		request := wire.AppendBytes(wire.AppendBytes(nil, 1, fmt.Append(nil, prefix, min(class, 1)*rand.IntN(10))), 2, make([]byte, 32))
		h.slots <- struct{}{}
		if conn.Call(&flushQueue, method, request, resumePut{h, prefix}); index%100 == 99 {
			flushQueue.Flush()
		}
	}
	for range cap(h.slots) {
		h.slots <- struct{}{}
	}
	for _, revisions := range h.revisions {
		slices.Sort(revisions)
	}
}

// resumeCounter receives all streams of one connection, and counts their events down to 0.
type resumeCounter struct {
	remainingCount atomic.Int64
	done           chan struct{}
}

func (c *resumeCounter) HandleMessage(_ *rpc.FlushQueue, message []byte) {
	var eventCount int64
	for reader := wire.NewReader(message); reader.Next(); {
		if reader.Tag == 11<<3|wire.BytesType {
			eventCount++
		}
	}
	if eventCount > 0 && c.remainingCount.Add(-eventCount) == 0 {
		close(c.done)
	}
}

func (*resumeCounter) HandleHalfClose(*rpc.FlushQueue)    {}
func (*resumeCounter) HandleWritable(*rpc.FlushQueue)     {}
func (*resumeCounter) HandleClose(*rpc.FlushQueue, error) {}

// latencyProbe starts its operation every millisecond, whether or not the earlier ones have ended.
type latencyProbe struct {
	operation clientv3.Op
	mutex     sync.Mutex
	latencies []time.Duration
}

func (p *latencyProbe) sendRequests(b *testing.B, client *clientv3.Client, isDone *atomic.Bool) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for ; !isDone.Load(); time.Sleep(time.Millisecond) {
		startTime := time.Now()
		requests.Go(func() {
			if _, err := client.Do(b.Context(), p.operation); err != nil {
				b.Error(err)
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.latencies = append(p.latencies, time.Since(startTime))
		})
	}
}

func (p *latencyProbe) reportLatencies(b *testing.B, name string) {
	slices.Sort(p.latencies)
	for _, percent := range []int{50, 99, 100} {
		b.ReportMetric(p.latencies[(len(p.latencies)-1)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}

// BenchmarkResumeStreams measures how long 30,000 streams of four watches take to catch up from a million revisions
// behind on five replicas, and the latency of another client's requests meanwhile. It uses mutual TLS, with auth on.
func BenchmarkResumeStreams(b *testing.B) {
	const hostCount, streamsPerHost, pollerCount = 1500, 20, 6
	c, client := startSecureCluster(b)
	var conns []*rpc.ClientConn
	for range pollerCount {
		options := rpc.ClientOptions{TLSConfig: c.BuildTLSConfig("root"), Poller: reactortest.StartGroup(b).SelectPoller()}
		for index := range hostCount / pollerCount {
			conns = append(conns, testutil.RequireResult(rpc.Dial(b.Context(), c.Replicas[index%len(c.Replicas)].ClientAddress, options))(b))
		}
	}
	history := &resumeHistory{b: b, revisions: map[string][]int64{}, slots: make(chan struct{}, 1000)}
	history.writeChanges(conns[0], 1_020_000)
	method := rpc.NewMethod(pb.Watch_Watch_FullMethodName)
	puts, reads := latencyProbe{operation: clientv3.OpPut("other", "")}, latencyProbe{operation: clientv3.OpGet("other")}
	for b.Loop() {
		b.StopTimer()
		var counters []*resumeCounter
		// The requests are encoded in advance, so that this process does not delay the probes.
		var batches [pollerCount]rpc.FlushQueue
		streams, eventCount := make([]rpc.ClientStream, hostCount*streamsPerHost), int64(0)
		for host, conn := range conns {
			counter := &resumeCounter{done: make(chan struct{})}
			var requests [streamsPerHost][][]byte
			for index := range requests {
				for _, prefix := range listWatchedPrefixes(host) {
					create := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(prefix + "~"), StartRevision: 1 + rand.Int64N(20_000)}
					skippedCount, _ := slices.BinarySearch(history.revisions[prefix], create.StartRevision)
					counter.remainingCount.Add(int64(len(history.revisions[prefix]) - skippedCount))
					request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
					requests[index] = append(requests[index], testutil.RequireResult(proto.Marshal(request))(b))
				}
			}
			eventCount += counter.remainingCount.Load()
			counters = append(counters, counter)
			for index := range requests {
				streams[host*streamsPerHost+index] = conn.OpenStream(&batches[host%pollerCount], method, counter)
				for _, request := range requests[index] {
					streams[host*streamsPerHost+index].Send(&batches[host%pollerCount], request)
				}
			}
		}
		runtime.GC()
		var isDone atomic.Bool
		var senders sync.WaitGroup
		senders.Go(func() { puts.sendRequests(b, client, &isDone) })
		senders.Go(func() { reads.sendRequests(b, client, &isDone) })
		b.StartTimer()
		for index := range batches {
			senders.Go(batches[index].Flush)
		}
		for _, counter := range counters {
			<-counter.done
		}
		b.StopTimer()
		isDone.Store(true)
		senders.Wait()
		var flushQueue rpc.FlushQueue
		for _, stream := range streams {
			stream.Cancel(&flushQueue)
		}
		flushQueue.Flush()
		b.ReportMetric(float64(eventCount), "deliveries")
		b.StartTimer()
	}
	puts.reportLatencies(b, "put")
	reads.reportLatencies(b, "read")
}
