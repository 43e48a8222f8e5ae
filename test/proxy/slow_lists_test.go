package proxy

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// putListKeys writes keyCount keys of 1,000 bytes under "list/".
func putListKeys(t *testing.T, writer *clientv3.Client, keyCount int) {
	const keysPerTxn = 100
	value := strings.Repeat("v", 1000)
	for firstIndex := 0; firstIndex < keyCount; firstIndex += keysPerTxn {
		var puts []clientv3.Op
		for offset := range keysPerTxn {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("list/", firstIndex+offset), value))
		}
		testutil.RequireResult(writer.Txn(t.Context()).Then(puts...).Commit())(t)
	}
}

func TestMergedListDoesNotWaitBehindPausedWorker(t *testing.T) {
	t.Parallel()
	const pausedListCount, maxLatency = 30, 5 * time.Second
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	putListKeys(t, c.NewClient(), 2000)
	upstream := &cluster.Backend{Address: c.StartProxy().ClientAddress}
	proxy := c.StartProxyTo([]string{cluster.StartBalancer(t, upstream)})
	downstream := &cluster.Backend{Address: proxy.ClientAddress}
	healthy, paused := proxy.NewClient(), c.NewClient(cluster.StartBalancer(t, downstream))
	upstream.ResponseDelay.Store(int64(10 * time.Millisecond))
	for _, worker := range []*clientv3.Client{healthy, paused} {
		testutil.RequireResult(worker.Get(t.Context(), "list/", clientv3.WithPrefix()))(t)
	}
	downstream.ResponseDelay.Store(int64(time.Minute))
	for range pausedListCount {
		go func() { _, _ = paused.Get(t.Context(), "list/", clientv3.WithPrefix()) }()
	}
	time.Sleep(20 * time.Millisecond)
	startTime := time.Now()
	testutil.RequireResult(healthy.Get(t.Context(), "list/", clientv3.WithPrefix()))(t)
	if latency := time.Since(startTime); latency > maxLatency {
		t.Errorf("the list of the healthy worker took %v, expected at most %v", latency, maxLatency)
	}
}

// The call with the latest deadline goes upstream for all, and its client cancels it before the response.
func TestMergedListFinishesBesideListsThatAreCanceledEarly(t *testing.T) {
	t.Parallel()
	const workerCount, listCount = 10, 3
	const cancellationDelay, listTimeout = 150 * time.Millisecond, 10 * time.Second
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	putListKeys(t, c.NewClient(), 2000)
	upstream := &cluster.Backend{Address: c.StartProxy().ClientAddress}
	proxy := c.StartProxyTo([]string{cluster.StartBalancer(t, upstream)})
	upstream.ResponseDelay.Store(int64(10 * time.Millisecond))
	for range workerCount {
		worker := proxy.NewClient()
		go func() {
			for t.Context().Err() == nil {
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				time.AfterFunc(cancellationDelay, cancel)
				_, _ = worker.Get(ctx, "list/", clientv3.WithPrefix())
				cancel()
			}
		}()
		time.Sleep(cancellationDelay / workerCount)
	}
	reader := proxy.NewClient()
	for range listCount {
		ctx, cancel := context.WithTimeout(t.Context(), listTimeout)
		_, err := reader.Get(ctx, "list/", clientv3.WithPrefix())
		cancel()
		testutil.RequireNoError(t, err)
	}
}

// The relay stands for a link that many caches share after an outage.
func TestCacheFinishesListThatOutlastsHistory(t *testing.T) {
	t.Parallel()
	const historyDuration, recoveryTimeout = 200 * time.Millisecond, 20 * time.Second
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	writer, proxy := c.NewClient(), c.StartProxy()
	putListKeys(t, writer, 5000)
	relay := &cluster.Backend{Address: proxy.ClientAddress}
	store := testutil.RequireResult(client.New(client.Config{Endpoints: []string{cluster.StartBalancer(t, relay)}}))(t)
	defer store.Close()
	cache := testutil.RequireResult(store.NewCache(t.Context(), "list/"))(t)
	compactHistory := func() {
		revision := testutil.RequireResult(writer.Put(t.Context(), "other", ""))(t).Header.Revision
		testutil.RequireResult(writer.Compact(t.Context(), revision))(t)
	}
	proxy.Kill()
	testutil.RequireResult(writer.Put(t.Context(), "list/new", ""))(t)
	compactHistory()
	// One list takes about a second.
	relay.ResponseDelay.Store(int64(10 * time.Millisecond))
	proxy.Start()
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(historyDuration) {
		if _, exists := cache.Get("list/new"); exists {
			return
		}
		compactHistory()
	}
	t.Errorf("the cache has the status %+v after %v, expected it to be current", cache.GetStatus(), recoveryTimeout)
}

// The paused worker's responses stay in the replica's connection to the proxy until their transfer times out, after 30 s.
func TestMediumReadsDoNotWaitBehindListsOfPausedWorker(t *testing.T) {
	t.Parallel()
	const listCount, keysPerList, getCount = 8, 7, 50
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit", "1GiB"}})
	writer, proxy := c.NewClient(), c.StartProxy("--cores", "1")
	for index := range listCount * keysPerList {
		testutil.RequireResult(writer.Put(t.Context(), fmt.Sprint(index%listCount, "/", index), strings.Repeat("v", 1<<20)))(t)
	}
	testutil.RequireResult(writer.Put(t.Context(), "medium", strings.Repeat("v", 20_000)))(t)
	downstream := &cluster.Backend{Address: proxy.ClientAddress}
	healthy, paused := proxy.NewClient(), c.NewClient(cluster.StartBalancer(t, downstream))
	testutil.RequireResult(paused.Get(t.Context(), "medium"))(t)
	downstream.ResponseDelay.Store(int64(time.Minute))
	for index := range listCount {
		go func() { _, _ = paused.Get(t.Context(), fmt.Sprint(index, "/"), clientv3.WithPrefix()) }()
	}
	for range getCount {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		// etcd's client would repeat a read whose response was dropped.
		testutil.RequireResult(pb.NewKVClient(healthy.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte("medium")}))(t)
		cancel()
		time.Sleep(40 * time.Millisecond)
	}
}
