package e2e

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const (
	loadWriterCount    = 4
	loadLockerCount    = 2
	loadLeaseSeconds   = 20
	loadRequestTimeout = 10 * time.Second
	loadInterval       = 2 * time.Millisecond
)

// checkedLoad runs writers, readers, lock holders and a watcher, and checks every answer.
type checkedLoad struct {
	t       *testing.T
	client  *clientv3.Client
	workers sync.WaitGroup
	// stopWorkers lets the workers finish their current operation.
	stopWorkers context.CancelFunc
	sessions    []*concurrency.Session

	// acknowledgedRevision is the highest revision of an acknowledged write.
	acknowledgedRevision atomic.Int64
	watchedRevision      atomic.Int64
	writeCount           atomic.Int64
	acquisitionCount     atomic.Int64
	holderCount          atomic.Int64
	lastToken            atomic.Int64
	// counters[i] is the value that writer i last saw acknowledged.
	counters [loadWriterCount]atomic.Int64

	mutex    sync.Mutex
	failures []error
}

func startLoad(t *testing.T, c *cluster.Cluster) *checkedLoad {
	t.Helper()
	load := &checkedLoad{t: t, client: c.NewClient()}
	var workerCtx context.Context
	workerCtx, load.stopWorkers = context.WithCancel(t.Context())
	t.Cleanup(load.workers.Wait)
	revision := putValue(t, load.client, "load/start", "")
	load.watchedRevision.Store(revision)
	watchDone := make(chan struct{})
	t.Cleanup(func() { <-watchDone })
	go func() {
		defer close(watchDone)
		load.checkWatch(t.Context(), revision+1)
	}()
	repeat := func(operation func(ctx context.Context) error) {
		load.workers.Go(func() {
			for ; workerCtx.Err() == nil; time.Sleep(loadInterval) {
				ctx, cancel := context.WithTimeout(t.Context(), loadRequestTimeout)
				if err := operation(ctx); err != nil {
					load.mutex.Lock()
					load.failures = append(load.failures, err)
					load.mutex.Unlock()
				}
				cancel()
			}
		})
	}
	for index := range loadWriterCount {
		repeat(func(ctx context.Context) error { return load.incrementCounter(ctx, index) })
	}
	for range loadLockerCount {
		session, err := concurrency.NewSession(load.client, concurrency.WithTTL(loadLeaseSeconds))
		testutil.RequireNoError(t, err)
		load.sessions = append(load.sessions, session)
		repeat(func(ctx context.Context) error { return load.holdLock(ctx, session) })
	}
	load.waitForProgress()
	return load
}

// checkWatch watches all keys, so every revision must arrive once and in order.
func (l *checkedLoad) checkWatch(ctx context.Context, startRevision int64) {
	for response := range l.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(startRevision)) {
		if err := response.Err(); err != nil && ctx.Err() == nil {
			l.t.Errorf("watch ended: %v", err)
		}
		for _, event := range response.Events {
			if previous := l.watchedRevision.Swap(event.Kv.ModRevision); event.Kv.ModRevision != previous+1 {
				l.t.Errorf("watch delivered revision %d after %d", event.Kv.ModRevision, previous)
			}
		}
	}
}

func formatCounterKey(index int) string { return fmt.Sprintf("load/counter/%d", index) }

// readCounter also checks that the read is not stale.
func (l *checkedLoad) readCounter(ctx context.Context, client *clientv3.Client, index int) (value, modRevision int64, err error) {
	minRevision, minValue := l.acknowledgedRevision.Load(), l.counters[index].Load()
	response, err := client.Get(ctx, formatCounterKey(index))
	if err != nil {
		return 0, 0, fmt.Errorf("read: %w", err)
	}
	for _, kv := range response.Kvs {
		value, _ = strconv.ParseInt(string(kv.Value), 10, 64)
		if modRevision = kv.ModRevision; kv.Version != value {
			l.t.Errorf("counter %d has the value %d but the version %d", index, value, kv.Version)
		}
	}
	if response.Header.Revision < minRevision || value < minValue {
		l.t.Errorf("counter %d is %d at revision %d, expected at least %d at %d", index, value, response.Header.Revision, minValue, minRevision)
	}
	return value, modRevision, nil
}

func (l *checkedLoad) incrementCounter(ctx context.Context, index int) error {
	value, modRevision, err := l.readCounter(ctx, l.client, index)
	if err != nil {
		return err
	}
	key := formatCounterKey(index)
	response, err := l.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", modRevision)).
		Then(clientv3.OpPut(key, strconv.FormatInt(value+1, 10))).Commit()
	if err != nil {
		return fmt.Errorf("increment: %w", err)
	}
	// The comparison fails only if an increment with an unknown outcome committed late.
	if response.Succeeded {
		l.counters[index].Store(value + 1)
		l.writeCount.Add(1)
		for known := l.acknowledgedRevision.Load(); known < response.Header.Revision; known = l.acknowledgedRevision.Load() {
			l.acknowledgedRevision.CompareAndSwap(known, response.Header.Revision)
		}
	}
	return nil
}

// holdLock uses a key that a failed release cannot delete later, because the release is fenced.
func (l *checkedLoad) holdLock(ctx context.Context, session *concurrency.Session) error {
	const key = "load/lock"
	owner := strconv.FormatInt(int64(session.Lease()), 16)
	response, err := l.client.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
		Then(clientv3.OpPut(key, owner, clientv3.WithLease(session.Lease())), clientv3.OpGet(key)).Else(clientv3.OpGet(key)).Commit()
	if err != nil {
		return fmt.Errorf("acquire: %w", err)
	}
	holder := response.Responses[len(response.Responses)-1].GetResponseRange().Kvs[0]
	if string(holder.Value) != owner {
		return nil
	}
	if response.Succeeded {
		holderCount, previousToken := l.holderCount.Add(1), l.lastToken.Swap(holder.CreateRevision)
		if holderCount != 1 || holder.CreateRevision <= previousToken {
			l.t.Errorf("lock has %d holders, and token %d follows %d", holderCount, holder.CreateRevision, previousToken)
		}
		time.Sleep(loadInterval)
		l.holderCount.Add(-1)
		l.acquisitionCount.Add(1)
	}
	_, err = l.client.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", holder.CreateRevision)).Then(clientv3.OpDelete(key)).Commit()
	return err
}

// waitForProgress waits for further writes and acquisitions, and for the watcher to see them.
func (l *checkedLoad) waitForProgress() {
	l.t.Helper()
	writeCount, acquisitionCount, revision := l.writeCount.Load()+50, l.acquisitionCount.Load()+5, l.acknowledgedRevision.Load()
	cluster.WaitUntil(l.t, "the load makes progress", func() error {
		if l.writeCount.Load() < writeCount || l.acquisitionCount.Load() < acquisitionCount || l.watchedRevision.Load() < revision {
			return fmt.Errorf("%d of %d writes, %d of %d acquisitions, revision %d of %d watched",
				l.writeCount.Load(), writeCount, l.acquisitionCount.Load(), acquisitionCount, l.watchedRevision.Load(), revision)
		}
		return nil
	})
}

// finishLoad stops the load, checks its writes and leases on replicas, and returns the requests that failed.
func (l *checkedLoad) finishLoad(replicas []*cluster.Replica) []error {
	l.t.Helper()
	l.waitForProgress()
	l.stopWorkers()
	l.workers.Wait()
	requireEqualHashes(l.t, replicas)
	for _, replica := range replicas {
		client := replica.NewClient()
		for index := range loadWriterCount {
			_, _, err := l.readCounter(newTestContext(l.t), client, index)
			testutil.RequireNoError(l.t, err)
		}
	}
	for _, session := range l.sessions {
		if _, err := l.client.KeepAliveOnce(newTestContext(l.t), session.Lease()); err != nil {
			l.t.Errorf("lease %x did not survive: %v", session.Lease(), err)
		}
		session.Orphan()
	}
	l.t.Logf("%d writes, %d acquisitions, failed requests: %v", l.writeCount.Load(), l.acquisitionCount.Load(), l.failures)
	return l.failures
}
