package clients

import (
	"fmt"
	"maps"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Before each read, keys of all three pages are changed, deleted and created, and the history is compacted.
func TestCacheIsExactAfterCompactionsBetweenItsPages(t *testing.T) {
	t.Parallel()
	const keyCount, keysPerTxn, changeStride = 2500, 100, 500
	writer := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	ctx := testutil.NewContext(t)
	var mutex sync.Mutex
	values, valuesByRevision := map[string]string{}, map[int64]map[string]string{}
	formatKey := func(index int) string { return fmt.Sprintf("list/%04d", index) }
	buildPut := func(key, value string) clientv3.Op {
		values[key] = value
		return clientv3.OpPut(key, value)
	}
	for firstIndex := 0; firstIndex < keyCount; firstIndex += keysPerTxn {
		var puts []clientv3.Op
		for offset := range keysPerTxn {
			puts = append(puts, buildPut(formatKey(firstIndex+offset), ""))
		}
		testutil.RequireResult(writer.Txn(ctx).Then(puts...).Commit())(t)
	}
	changeKeys := func() error {
		mutex.Lock()
		defer mutex.Unlock()
		var operations []clientv3.Op
		changeCount := len(valuesByRevision) + 1
		for index := 0; index < keyCount; index += changeStride {
			deletedKey := formatKey(index + changeCount)
			delete(values, deletedKey)
			operations = append(operations, clientv3.OpDelete(deletedKey),
				buildPut(formatKey(index), fmt.Sprint(changeCount)), buildPut(fmt.Sprint(formatKey(index), "/", changeCount), ""))
		}
		response, err := writer.Txn(ctx).Then(operations...).Commit()
		if err == nil {
			valuesByRevision[response.Header.Revision] = maps.Clone(values)
			_, err = writer.Compact(ctx, response.Header.Revision)
		}
		return err
	}
	endpoint := startRelay(t, writer, func(method string, stream grpc.ServerStream, forward forwardFunc) error {
		if method == etcdserverpb.KV_Range_FullMethodName {
			if err := changeKeys(); err != nil {
				return err
			}
		}
		return forward(stream)
	})
	cache := testutil.RequireResult(openLibrary(t, client.Config{Endpoints: []string{endpoint}}).NewCache(ctx, "list/"))(t)
	snapshot := cache.GetSnapshot()
	mutex.Lock()
	defer mutex.Unlock()
	if expected := valuesByRevision[snapshot.Revision]; !maps.Equal(snapshot.Values, expected) {
		t.Errorf("the %d values of the cache differ from the %d of its revision %d",
			len(snapshot.Values), len(expected), snapshot.Revision)
	}
}
