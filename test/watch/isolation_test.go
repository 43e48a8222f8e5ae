package watch

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

var sizeFactor = flag.Int("size-factor", 1, "multiplies the streams and keys of the isolation tests; journal/watch-memory.md uses 10")

// runAtEachTier is runDirectAndProxied without parallel subtests, which would distort the logged measurements.
func runAtEachTier(t *testing.T, test func(*testing.T, *cluster.Cluster, *cluster.Endpoint)) {
	for _, name := range []string{"direct", "proxied"} {
		t.Run(name, func(t *testing.T) {
			c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
			endpoint := &c.Replicas[0].Endpoint
			if name == "proxied" {
				endpoint = c.StartProxy()
			}
			test(t, c, endpoint)
		})
	}
}

func readPeakMiB(t *testing.T, endpoint *cluster.Endpoint) int {
	processStatus := testutil.RequireResult(os.ReadFile(fmt.Sprintf("/proc/%d/status", endpoint.GetPID())))(t)
	return testutil.RequireResult(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(processStatus)[1])))(t) >> 10
}

// limitMemoryGrowth returns a check of the growth of the endpoint's peak resident memory.
func limitMemoryGrowth(t *testing.T, endpoint *cluster.Endpoint, maxMiB int) (check func()) {
	oldMiB := readPeakMiB(t, endpoint)
	return func() {
		newMiB := readPeakMiB(t, endpoint)
		if t.Logf("peak memory went from %d to %d MiB", oldMiB, newMiB); newMiB > oldMiB+maxMiB {
			t.Errorf("peak memory grew by %d MiB, expected at most %d", newMiB-oldMiB, maxMiB)
		}
	}
}

// openRawWatches returns streams on one connection that have created request, and that read only on demand.
func openRawWatches(t testing.TB, endpoint *cluster.Endpoint, streamCount int, request *pb.WatchCreateRequest) (streams []pb.Watch_WatchClient) {
	conn := testutil.RequireResult(grpc.NewClient(endpoint.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithInitialWindowSize(1<<16), grpc.WithInitialConnWindowSize(1<<24)))(t)
	t.Cleanup(func() { conn.Close() })
	for range streamCount {
		stream := testutil.RequireResult(pb.NewWatchClient(conn).Watch(t.Context(), grpc.MaxCallRecvMsgSize(math.MaxInt32)))(t)
		testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		testutil.RequireResult(stream.Recv())(t)
		streams = append(streams, stream)
	}
	return streams
}

// putManyKeys writes changeCount changes of keyCount keys.
func putManyKeys(t testing.TB, client *clientv3.Client, prefix string, keyCount, changeCount int) {
	const keysPerTxn, concurrentTxnCount = 100, 32
	var transactions errgroup.Group
	transactions.SetLimit(concurrentTxnCount)
	for firstIndex := 0; firstIndex < changeCount; firstIndex += keysPerTxn {
		var operations []clientv3.Op
		for offset := range keysPerTxn {
			operations = append(operations, clientv3.OpPut(fmt.Sprint(prefix, (firstIndex+offset)%keyCount), "value"))
		}
		transactions.Go(func() error {
			_, err := client.Txn(t.Context()).Then(operations...).Commit()
			return err
		})
	}
	testutil.RequireNoError(t, transactions.Wait())
}

// receiveEvents expects eventCount events in one response or its fragments. It does not decode them.
func receiveEvents(t testing.TB, stream pb.Watch_WatchClient, eventCount int) {
	const fragmentTag, eventTag = 7<<3 | wire.VarintType, 11<<3 | wire.BytesType
	var err error
	for isFragment := true; isFragment; {
		var response emptypb.Empty
		err, isFragment = stream.RecvMsg(&response), false
		for reader := wire.NewReader(response.ProtoReflect().GetUnknown()); reader.Next(); {
			if isFragment = isFragment || reader.Tag == fragmentTag; reader.Tag == eventTag {
				eventCount--
			}
		}
	}
	if err != nil || eventCount != 0 {
		t.Errorf("%d events are missing after the last fragment, with error %v", eventCount, err)
	}
}

func TestUnreadStreamsHoldNoCopyOfLargeValue(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, c *cluster.Cluster, endpoint *cluster.Endpoint) {
		streams := openRawWatches(t, endpoint, 1000**sizeFactor, &pb.WatchCreateRequest{Key: []byte("a")})
		defer limitMemoryGrowth(t, endpoint, 256)()
		putKey(t, c.NewClient(), "a", strings.Repeat("v", 1<<20))
		receiveEvents(t, streams[0], 1)
		receiveEvents(t, streams[len(streams)-1], 1)
	})
}

func TestUnreadJSONStreamsHoldNoCopyOfLargeRevision(t *testing.T) {
	const valueCount, valueBytes = 8, 1 << 20
	runAtEachTier(t, func(t *testing.T, c *cluster.Cluster, endpoint *cluster.Endpoint) {
		client := c.NewClient()
		for index := range valueCount {
			putKey(t, client, fmt.Sprint("a", index), strings.Repeat("v", valueBytes))
		}
		var response struct {
			Result struct {
				Events []struct {
					PrevKV struct{ Value []byte } `json:"prev_kv"`
				}
			}
		}
		var decoders []*json.Decoder
		for range 40 * *sizeFactor {
			conn := testutil.RequireResult(net.Dial("tcp", endpoint.ClientAddress))(t)
			t.Cleanup(func() { conn.Close() })
			body := strings.NewReader(`{"create_request": {"key": "YQ==", "range_end": "Yg==", "prev_kv": true}}`)
			request := testutil.RequireResult(http.NewRequest(http.MethodPost, endpoint.GetURL("/v3/watch"), body))(t)
			testutil.RequireNoError(t, request.Write(conn))
			decoder := json.NewDecoder(testutil.RequireResult(http.ReadResponse(bufio.NewReader(conn), request))(t).Body) //nolint:bodyclose // Closing conn ends it.
			testutil.RequireNoError(t, decoder.Decode(&response))
			decoders = append(decoders, decoder)
		}
		defer limitMemoryGrowth(t, endpoint, 384)()
		testutil.RequireResult(client.Delete(newContext(t), "a", clientv3.WithPrefix()))(t)
		for _, decoder := range []*json.Decoder{decoders[0], decoders[len(decoders)-1]} {
			testutil.RequireNoError(t, decoder.Decode(&response))
			if events := response.Result.Events; len(events) != valueCount || len(events[valueCount-1].PrevKV.Value) != valueBytes {
				t.Errorf("received %d events, expected %d with values of %d bytes", len(events), valueCount, valueBytes)
			}
		}
	})
}

func TestLargeDeletionIsNotBufferedPerWatcher(t *testing.T) {
	keyCount := 100_000 * *sizeFactor
	runAtEachTier(t, func(t *testing.T, c *cluster.Cluster, endpoint *cluster.Endpoint) {
		client := c.NewClient()
		putManyKeys(t, client, "d/", keyCount, keyCount)
		unread := openRawWatches(t, endpoint, 300, &pb.WatchCreateRequest{Key: []byte("d/"), RangeEnd: []byte("d0"), Fragment: true})
		reading := openRawWatches(t, endpoint, *sizeFactor**sizeFactor, &pb.WatchCreateRequest{Key: []byte("d/"), RangeEnd: []byte("d0"), PrevKv: true})
		unrelated := openRawWatches(t, endpoint, 1, &pb.WatchCreateRequest{Key: []byte("a")})[0]
		defer limitMemoryGrowth(t, endpoint, 256)()
		testutil.RequireResult(client.Delete(newContext(t), "d/", clientv3.WithPrefix()))(t)
		var readers sync.WaitGroup
		readers.Go(func() { receiveEvents(t, unread[0], keyCount) })
		for _, stream := range reading {
			readers.Go(func() { receiveEvents(t, stream, keyCount) })
		}
		var isDone atomic.Bool
		go func() {
			readers.Wait()
			isDone.Store(true)
		}()
		var maxDelay time.Duration
		for ; !isDone.Load(); time.Sleep(10 * time.Millisecond) {
			startTime := time.Now()
			putKey(t, client, "a", "")
			receiveEvents(t, unrelated, 1)
			maxDelay = max(maxDelay, time.Since(startTime))
		}
		t.Logf("the longest put and delivery of an unrelated key took %v", maxDelay)
	})
}
