package proxy

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/memory"
	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

const largeValueBytes = 1 << 20

func buildLargeKey(index int) string { return fmt.Sprintf("a%03d", index) }

func isLargeValue(value []byte, index int) bool {
	return len(value) == largeValueBytes && bytes.Count(value, []byte{byte(index)}) == largeValueBytes
}

// putLargeValues must make the first writes of a cluster. It returns the revision of each.
func putLargeValues(t *testing.T, address string, keyCount int) []int64 {
	kv, ctx, revisions := pb.NewKVClient(dialWithoutRetries(t, address)), newContext(t), make([]int64, keyCount)
	var puts errgroup.Group
	puts.SetLimit(4)
	for index := range keyCount {
		puts.Go(func() error {
			response, err := kv.Put(ctx, &pb.PutRequest{Key: []byte(buildLargeKey(index)), Value: bytes.Repeat([]byte{byte(index)}, largeValueBytes)})
			revisions[index] = response.GetHeader().GetRevision()
			return err
		})
	}
	testutil.RequireNoError(t, puts.Wait())
	return revisions
}

// largeList checks a list of the values of putLargeValues as it arrives. grpc-go would hold three copies of it.
type largeList struct {
	response *http.Response
	body     *bufio.Reader
}

// startLargeList returns when the response has started.
func startLargeList(ctx context.Context, t *testing.T, address string) largeList {
	message := testutil.RequireResult(proto.Marshal(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}))(t)
	body := bytes.NewReader(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
	request := testutil.RequireResult(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+pb.KV_Range_FullMethodName, body))(t)
	request.Header.Set("Content-Type", "application/grpc")
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: largeValueBytes}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	response := testutil.RequireResult(transport.RoundTrip(request))(t) //nolint:bodyclose // The cleanup closes it.
	t.Cleanup(func() { response.Body.Close() })
	return largeList{response, bufio.NewReader(response.Body)}
}

func (l largeList) checkFields(expected []byte) error {
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(l.body, actual); err != nil || !bytes.Equal(actual, expected) {
		return errors.Join(err, fmt.Errorf("the response continues with %x, expected %x", actual, expected))
	}
	return nil
}

func (l largeList) checkResponse(revisions []int64) error {
	keyCount := len(revisions)
	const prefixAndTagBytes, valueField = 6, 5
	var header pb.ResponseHeader
	_, err := l.body.Discard(prefixAndTagBytes)
	if err = errors.Join(err, protodelim.UnmarshalFrom(l.body, &header)); err != nil || header.Revision != int64(keyCount+1) {
		return errors.Join(err, fmt.Errorf("revision is %d, expected %d", header.Revision, keyCount+1))
	}
	value, valuePrefix := make([]byte, largeValueBytes), protowire.AppendVarint(protowire.AppendTag(nil, valueField, protowire.BytesType), largeValueBytes)
	for index, revision := range revisions {
		fields, _ := proto.Marshal(&mvccpb.KeyValue{Key: []byte(buildLargeKey(index)), CreateRevision: revision, ModRevision: revision, Version: 1})
		prefix := protowire.AppendVarint(protowire.AppendTag(nil, wire.RangeKeyValuesField, protowire.BytesType), uint64(len(fields)+len(valuePrefix)+len(value)))
		if err := l.checkFields(slices.Concat(prefix, fields, valuePrefix)); err != nil {
			return err
		}
		if _, err := io.ReadFull(l.body, value); err != nil || !isLargeValue(value, index) {
			return errors.Join(err, fmt.Errorf("value %d differs", index))
		}
	}
	rest, err := io.ReadAll(l.body)
	if !bytes.Equal(rest, wire.AppendInt(nil, wire.RangeCountField, int64(keyCount))) || l.response.Trailer.Get("Grpc-Status") != "0" {
		return errors.Join(err, fmt.Errorf("the response ends with %x and %v, expected the count and OK", rest, l.response.Trailer))
	}
	return err
}

func TestLargeResponsesStreamThroughBothTiers(t *testing.T) {
	t.Parallel()
	const keyCount, listCount = 96, 6
	c := cluster.Start(t, cluster.Options{})
	racks := []*cluster.Endpoint{c.StartProxy("--cores", "2", "--pprof"), c.StartProxy("--cores", "2", "--pprof")}
	host := c.StartProxyTo([]string{racks[0].ClientAddress, racks[1].ClientAddress}, "--pprof")
	client, ctx := host.NewClient(), newContext(t)
	revisions := putLargeValues(t, host.ClientAddress, keyCount)
	var lists errgroup.Group
	for range listCount {
		list := startLargeList(ctx, t, host.ClientAddress)
		lists.Go(func() error { return list.checkResponse(revisions) })
	}
	testutil.RequireNoError(t, lists.Wait())

	put := testutil.RequireResult(client.Put(ctx, "a001", "", clientv3.WithPrevKV()))(t)
	if !isLargeValue(put.PrevKv.Value, 1) || put.Header.Revision != keyCount+2 {
		t.Errorf("put has revision %d and a previous value of %d bytes", put.Header.Revision, len(put.PrevKv.Value))
	}
	deletion := testutil.RequireResult(client.Delete(ctx, "a", clientv3.WithPrefix(), clientv3.WithPrevKV()))(t)
	if len(deletion.PrevKvs) != keyCount || deletion.Header.Revision != keyCount+3 {
		t.Errorf("delete has revision %d and %d previous values", deletion.Header.Revision, len(deletion.PrevKvs))
	}
	for _, proxy := range append(racks, host) {
		const listBytes = listCount * keyCount * largeValueBytes
		heapBytes := readPeakHeapBytes(t, proxy)
		if t.Logf("%s had a heap of at most %d MiB", proxy.Name, heapBytes>>20); heapBytes > listBytes/3 {
			t.Errorf("%s held over a third of the lists in its heap", proxy.Name)
		}
		// Most resident memory of a race build is the detector's.
		if peakBytes := readPeakMemoryBytes(t, proxy.Process); !memory.IsRaceBuild() && peakBytes > listBytes/2 {
			t.Errorf("%s had %d MiB, and so held over half of the lists in memory", proxy.Name, peakBytes>>20)
		}
	}
}

// readPeakHeapBytes returns the runtime's HeapSys, which includes released spans, and so estimates the heap's largest size.
func readPeakHeapBytes(t *testing.T, proxy *cluster.Endpoint) int {
	match := regexp.MustCompile(`# HeapSys = (\d+)`).FindSubmatch(proxy.FetchPage("/debug/pprof/heap?debug=1"))
	return testutil.RequireResult(strconv.Atoi(string(match[1])))(t)
}

// The list exceeds all windows and buffers on its path, so its upstream fails in the middle of it.
func TestLargeResponseContinuesAfterFailover(t *testing.T) {
	t.Parallel()
	const keyCount = 10
	c := cluster.Start(t, cluster.Options{})
	host, racks := startTiers(c)
	replicas := []*cluster.Endpoint{&c.Replicas[0].Endpoint, &c.Replicas[1].Endpoint, &c.Replicas[2].Endpoint}
	proxy, ctx := c.StartProxy("--rebalance-interval", "1h"), newContext(t)
	revisions := putLargeValues(t, proxy.ClientAddress, keyCount)
	hostList, proxyList := startLargeList(ctx, t, host.ClientAddress), startLargeList(ctx, t, proxy.ClientAddress)
	testutil.RequireResult(proxy.NewClient().Put(ctx, buildLargeKey(keyCount-1), string(make([]byte, largeValueBytes))))(t)
	findUpstream(host, racks).Kill()
	testutil.RequireNoError(t, hostList.checkResponse(revisions))
	findUpstream(proxy, replicas).Pause()
	testutil.RequireNoError(t, proxyList.checkResponse(revisions))
}

func TestPausedReplicaFailsNoRelayedStream(t *testing.T) {
	t.Parallel()
	const keyCount = 10
	c := cluster.Start(t, cluster.Options{})
	proxy, ctx := c.StartProxy("--rebalance-interval", "1h"), newContext(t)
	putLargeValues(t, proxy.ClientAddress, keyCount)
	kv, request := pb.NewKVClient(dialWithSmallWindow(t, proxy.ClientAddress)), &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}
	checkStream := func(stream pb.KV_RangeStreamClient) {
		for index := 0; index < keyCount; {
			for _, keyValue := range testutil.RequireResult(stream.Recv())(t).RangeResponse.Kvs {
				if index++; !isLargeValue(keyValue.Value, index-1) {
					t.Fatalf("the value of %s differs", keyValue.Key)
				}
			}
		}
	}
	started := testutil.RequireResult(kv.RangeStream(ctx, request))(t)
	testutil.RequireResult(started.Header())(t)
	paused := findUpstream(proxy, []*cluster.Endpoint{&c.Replicas[0].Endpoint, &c.Replicas[1].Endpoint, &c.Replicas[2].Endpoint})
	paused.Pause()
	// A stream without a response moves. One that has started waits for its replica.
	checkStream(testutil.RequireResult(kv.RangeStream(ctx, request))(t))
	paused.Resume()
	checkStream(started)
}

func TestLargeTxnWhoseKeysHaveChangedIsRepeatedOnce(t *testing.T) {
	t.Parallel()
	const keyCount = 24
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	rack := c.StartProxy()
	host := c.StartProxyTo([]string{rack.ClientAddress})
	readResponseCount := func() int {
		match := regexp.MustCompile(`quorate_request_duration_seconds_count{.*Txn"} (\d+)`).FindSubmatch(c.Replicas[0].FetchPage("/metrics"))
		return testutil.RequireResult(strconv.Atoi(string(match[1])))(t)
	}
	putLargeValues(t, host.ClientAddress, keyCount)
	ctx, list := newContext(t), &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}}
	txn := testutil.RequireResult(dialWithSmallWindow(t, host.ClientAddress).NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Txn_FullMethodName, grpc.MaxCallRecvMsgSize(1<<30)))(t)
	testutil.RequireNoError(t, txn.SendMsg(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: list}}}))
	testutil.RequireResult(txn.Header())(t)
	testutil.RequireResult(c.NewClient().Put(ctx, buildLargeKey(0), string(make([]byte, largeValueBytes))))(t)
	previousCount := readResponseCount()
	rack.Kill()
	rack.Start()
	if txn.RecvMsg(new(pb.TxnResponse)) == nil {
		t.Error("Txn succeeded, expected an error because the part that was sent has changed")
	}
	if count := readResponseCount() - previousCount; count > 1 {
		t.Errorf("the replica started %d further responses, expected at most 1", count)
	}
}
