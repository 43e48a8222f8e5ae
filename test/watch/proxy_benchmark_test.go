package watch

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// BenchmarkProxyRestart measures the time from the readiness of a restarted proxy until 3,000 idle watches deliver
// again, after a million unrelated changes. The stock client creates them one after another.
func BenchmarkProxyRestart(b *testing.B) {
	const watchCount = 3000
	c, direct := startSecureCluster(b)
	addReader(b, direct, "idle/")
	proxy := c.StartProxy()
	client := logInAsUser(b, c, proxy, "reader")
	var channels []clientv3.WatchChan
	for index := range watchCount {
		channels = append(channels, client.Watch(b.Context(), fmt.Sprint("idle/", index)))
	}
	for b.Loop() {
		b.StopTimer()
		putManyKeys(b, direct, "busy/", 8000, 1_000_000)
		proxy.Kill()
		putManyKeys(b, direct, "idle/", watchCount, watchCount)
		proxy.Start()
		proxy.WaitUntilReady()
		b.StartTimer()
		client.ActiveConnection().ResetConnectBackoff()
		for _, channel := range channels {
			if response := <-channel; len(response.Events) != 1 {
				b.Fatalf("received %+v, expected one event", response)
			}
		}
	}
	// Each creation needs a read barrier. As many consecutive calls show the cost of each part of that path.
	stream := testutil.RequireResult(pb.NewWatchClient(client.ActiveConnection()).Watch(b.Context()))(b)
	emptyRange := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")}}}
	for unit, call := range map[string]func(){
		"to-proxy-s":   func() { testutil.RequireNoError(b, stream.Send(emptyRange)); testutil.RequireResult(stream.Recv())(b) },
		"to-replica-s": func() { testutil.RequireResult(client.Get(b.Context(), "idle/", clientv3.WithSerializable()))(b) },
		"to-quorum-s":  func() { testutil.RequireResult(client.Get(b.Context(), "idle/"))(b) },
	} {
		startTime := time.Now()
		for range watchCount {
			call()
		}
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
}

// measureLongestCall repeats call for duration.
func measureLongestCall(duration time.Duration, call func()) (longest time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
		startTime := time.Now()
		call()
		longest = max(longest, time.Since(startTime))
	}
	return longest
}

// BenchmarkOverlappingWatches measures how long 60,000 filtered watches of one client, which all contain the keys of
// transactions of 1,600 puts, delay the reads of another client, and its watch of those keys.
func BenchmarkOverlappingWatches(b *testing.B) {
	const watchCount, putsPerLevel = 60_000, 40
	for _, name := range []string{"direct", "proxied"} {
		b.Run(name, func(b *testing.B) {
			c := cluster.Start(b, cluster.Options{ReplicaCount: 1, GetCommandPrefix: getCorePrefix})
			endpoint := &c.Replicas[0].Endpoint
			if name == "proxied" {
				endpoint = c.StartProxy()
			}
			heavy := openRawWatches(b, endpoint, 1, &pb.WatchCreateRequest{Key: []byte("idle")})[0]
			go func() {
				for index := range watchCount {
					create := &pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: fmt.Append(nil, "b", index), Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}}
					// Recv reports a failure of the stream.
					_ = heavy.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
				}
			}()
			for range watchCount {
				testutil.RequireResult(heavy.Recv())(b)
			}
			var transactions []clientv3.Op
			for outer := range putsPerLevel {
				var puts []clientv3.Op
				for inner := range putsPerLevel {
					puts = append(puts, clientv3.OpPut(fmt.Sprint("a/", outer, "/", inner), ""))
				}
				transactions = append(transactions, clientv3.OpTxn(nil, puts, nil))
			}
			other := openRawWatches(b, endpoint, 1, &pb.WatchCreateRequest{Key: []byte("a/"), RangeEnd: []byte("a0")})[0]
			reader, writer := endpoint.NewClient(), c.NewClient()
			var longestRead, longestDelivery time.Duration
			for b.Loop() {
				var reads sync.WaitGroup
				reads.Go(func() {
					longestRead = max(longestRead, measureLongestCall(time.Second, func() {
						if _, err := reader.Get(b.Context(), "other"); err != nil {
							b.Error(err)
						}
					}))
				})
				longestDelivery = max(longestDelivery, measureLongestCall(time.Second, func() {
					testutil.RequireResult(writer.Txn(b.Context()).Then(transactions...).Commit())(b)
					receiveEvents(b, other, putsPerLevel*putsPerLevel)
				}))
				reads.Wait()
			}
			b.ReportMetric(longestRead.Seconds()*1000, "read-max-ms")
			b.ReportMetric(longestDelivery.Seconds()*1000, "watch-max-ms")
		})
	}
}

// watchCreator is a stream that sends another create request for each response. It costs
// little CPU time and no goroutine, so it does not delay the measured client in the same process.
type watchCreator struct {
	resumeCounter
	b           *testing.B
	stream      rpc.ClientStream
	key         []byte
	unsentCount int
}

func (c *watchCreator) sendRequest(flushQueue *rpc.FlushQueue) {
	var create, request [32]byte
	c.unsentCount--
	c.stream.Send(flushQueue, wire.AppendBytes(request[:0], 1, wire.AppendBytes(create[:0], 1, strconv.AppendInt(c.key, int64(c.unsentCount), 10))))
}

func (c *watchCreator) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	const canceledField = 4
	for reader := wire.NewReader(message); reader.Next(); {
		if reader.Tag>>3 == canceledField {
			c.b.Errorf("response is %q, expected a created watch", message)
		}
	}
	if c.unsentCount > 0 {
		c.sendRequest(flushQueue)
	}
	c.remainingCount.Add(-1)
}

// BenchmarkWatchChurn measures how long the creation and the removal of two million watches delay the reads of another client.
func BenchmarkWatchChurn(b *testing.B) {
	const connectionCount, watchesPerConnection, unansweredCount = 100, 20_000, 1000
	endpoint := &cluster.Start(b, cluster.Options{ReplicaCount: 1, GetCommandPrefix: getCorePrefix}).Replicas[0].Endpoint
	reader, poller := endpoint.NewClient(), reactortest.StartGroup(b).SelectPoller()
	readKey := func() { testutil.RequireResult(reader.Get(b.Context(), "other"))(b) }
	readKey()
	var longestCreationRead, longestRemovalRead time.Duration
	for b.Loop() {
		var creators []*watchCreator
		for index := range connectionCount {
			conn := testutil.RequireResult(rpc.Dial(b.Context(), endpoint.ClientAddress, rpc.ClientOptions{Poller: poller}))(b)
			creator := &watchCreator{b: b, key: fmt.Append(make([]byte, 0, 16), index, "/"), unsentCount: watchesPerConnection}
			creator.remainingCount.Store(watchesPerConnection)
			creators = append(creators, creator)
			poller.GetExecutor().Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
				creator.stream = conn.OpenStream(flushQueue, rpc.NewMethod(pb.Watch_Watch_FullMethodName), creator)
				for range unansweredCount {
					creator.sendRequest(flushQueue)
				}
			}))
		}
		for slices.ContainsFunc(creators, func(c *watchCreator) bool { return c.remainingCount.Load() > 0 }) {
			longestCreationRead = max(longestCreationRead, measureLongestCall(time.Second/10, readKey))
		}
		poller.GetExecutor().Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
			for _, creator := range creators {
				creator.stream.Cancel(flushQueue)
			}
		}))
		longestRemovalRead = max(longestRemovalRead, measureLongestCall(4*time.Second, readKey))
	}
	b.ReportMetric(longestCreationRead.Seconds()*1000, "creation-read-max-ms")
	b.ReportMetric(longestRemovalRead.Seconds()*1000, "removal-read-max-ms")
}
