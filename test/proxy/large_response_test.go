package proxy

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLargeResponsesStreamThroughBothTiers(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes, listCount = 96, 1 << 20, 6
	c := cluster.Start(t, cluster.Options{})
	host, racks := startTiers(c)
	client, ctx := host.NewClient(), newContext(t)
	buildValue := func(index int) string { return strings.Repeat(string(rune(index)), valueBytes) }
	for index := range keyCount {
		testutil.RequireResult(client.Put(ctx, fmt.Sprintf("a%03d", index), buildValue(index)))(t)
	}
	var lists errgroup.Group
	for range listCount {
		kv := pb.NewKVClient(dialWithoutRetries(t, host.ClientAddress))
		lists.Go(func() error {
			response, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}, grpc.MaxCallRecvMsgSize(math.MaxInt32))
			for index := 0; err == nil && index < keyCount; index++ {
				if string(response.Kvs[index].Value) != buildValue(index) {
					err = fmt.Errorf("value %d differs", index)
				}
			}
			return err
		})
	}
	testutil.RequireNoError(t, lists.Wait())

	put := testutil.RequireResult(client.Put(ctx, "a001", "", clientv3.WithPrevKV()))(t)
	if string(put.PrevKv.Value) != buildValue(1) || put.Header.Revision != keyCount+2 {
		t.Errorf("put has revision %d and a previous value of %d bytes", put.Header.Revision, len(put.PrevKv.Value))
	}
	deletion := testutil.RequireResult(client.Delete(ctx, "a", clientv3.WithPrefix(), clientv3.WithPrevKV()))(t)
	if len(deletion.PrevKvs) != keyCount || deletion.Header.Revision != keyCount+3 {
		t.Errorf("delete has revision %d and %d previous values", deletion.Header.Revision, len(deletion.PrevKvs))
	}
	for _, proxy := range append(racks, host) {
		status := testutil.RequireResult(testutil.RequireResult(procfs.NewProc(proxy.GetPID()))(t).NewStatus())(t)
		if t.Logf("%s had at most %d MiB", proxy.Name, status.VmHWM>>20); status.VmHWM > listCount*keyCount*valueBytes/2 {
			t.Errorf("%s held over half of the lists in memory", proxy.Name)
		}
	}
}
