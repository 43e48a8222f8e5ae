package watch

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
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

// BenchmarkWatchChurn measures how long the creation and the removal of two million watches delay the reads of another client.
func BenchmarkWatchChurn(b *testing.B) {
	const connectionCount, watchesPerConnection, unansweredCount = 100, 20_000, 1000
	endpoint := &cluster.Start(b, cluster.Options{ReplicaCount: 1, GetCommandPrefix: getCorePrefix}).Replicas[0].Endpoint
	reader := endpoint.NewClient()
	readKey := func() { testutil.RequireResult(reader.Get(b.Context(), "other"))(b) }
	var longestCreationRead, longestRemovalRead time.Duration
	for b.Loop() {
		var clients []*clientv3.Client
		var createdCount atomic.Int64
		for connectionIndex := range connectionCount {
			clients = append(clients, endpoint.NewClient())
			stream := testutil.RequireResult(pb.NewWatchClient(clients[connectionIndex].ActiveConnection()).Watch(b.Context()))(b)
			go func() {
				for index := range watchesPerConnection + unansweredCount {
					if create := (&pb.WatchCreateRequest{Key: fmt.Append(nil, connectionIndex, "/", index)}); index < watchesPerConnection {
						// Recv reports a failure of the stream.
						_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
					}
					if index < unansweredCount {
						continue
					}
					if response, err := stream.Recv(); err != nil || response.Canceled {
						b.Errorf("response is %v with error %v, expected a created watch", response, err)
						break
					}
				}
				createdCount.Add(1)
			}()
		}
		for createdCount.Load() < connectionCount {
			longestCreationRead = max(longestCreationRead, measureLongestCall(time.Second/10, readKey))
		}
		for _, client := range clients {
			go client.Close()
		}
		longestRemovalRead = max(longestRemovalRead, measureLongestCall(4*time.Second, readKey))
	}
	b.ReportMetric(longestCreationRead.Seconds()*1000, "creation-read-max-ms")
	b.ReportMetric(longestRemovalRead.Seconds()*1000, "removal-read-max-ms")
}
