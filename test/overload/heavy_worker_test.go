package overload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quorate/internal/bench/driver"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startHeavyWorker keeps concurrency copies of operation outstanding on one connection until the test ends. It returns
// the number of successful ones, once that is positive.
func (h *harness) startHeavyWorker(concurrency int, operation clientv3.Op, dialOptions ...grpc.DialOption) *atomic.Int64 {
	client, ctx := h.newWorkerClient(dialOptions...), h.t.Context()
	var successCount atomic.Int64
	var senders sync.WaitGroup
	h.t.Cleanup(senders.Wait)
	for range concurrency {
		senders.Go(func() {
			for ctx.Err() == nil {
				if _, err := client.Do(ctx, operation); err == nil {
					successCount.Add(1)
				} else if ctx.Err() == nil && !driver.IsRefusal(err) {
					h.t.Errorf("request of the heavy worker: %v, expected success or a refusal", err)
					return
				}
			}
		})
	}
	cluster.WaitUntil(h.t, "the heavy worker is served", func() error {
		if count := successCount.Load(); count == 0 {
			return fmt.Errorf("success count is %d", count)
		}
		return nil
	})
	return &successCount
}

// runLightWorkers sends small puts from other connections of the same host, all of which must succeed, while heavyCount grows
// by at least minHeavyCount. It returns how much heavyCount grew during each put.
func (h *harness) runLightWorkers(heavyCount *atomic.Int64, minHeavyCount int64) []int64 {
	const workerCount, minPutCount = 4, 5
	ctx, cancel := context.WithTimeout(h.t.Context(), 2*cluster.Timeout)
	defer cancel()
	clients := make([]*clientv3.Client, workerCount)
	for index := range clients {
		clients[index] = h.newWorkerClient()
	}
	growths, endCount := make([][]int64, workerCount), heavyCount.Load()+minHeavyCount
	var workers errgroup.Group
	for index, client := range clients {
		workers.Go(func() error {
			for len(growths[index]) < minPutCount || heavyCount.Load() < endCount {
				initialCount := heavyCount.Load()
				if _, err := client.Put(ctx, fmt.Sprint(driver.KeyPrefix, "light/", index), "value"); err != nil {
					return fmt.Errorf("put %d of light worker %d: %w", len(growths[index]), index, err)
				}
				growths[index] = append(growths[index], heavyCount.Load()-initialCount)
			}
			return nil
		})
	}
	testutil.RequireNoError(h.t, workers.Wait())
	return slices.Concat(growths...)
}

func TestExpensiveTransactionsGetNoOtherWorkerRefused(t *testing.T) {
	t.Parallel()
	const keyCount, putsPerTxn, concurrency, prefix = 50_000, 100, 8, driver.KeyPrefix + "data/"
	h := startHarness(t, 1)
	root := h.NewClient()
	for first := 0; first < keyCount; first += putsPerTxn {
		puts := make([]clientv3.Op, putsPerTxn)
		for offset := range puts {
			puts[offset] = clientv3.OpPut(fmt.Sprint(prefix, first+offset), "value")
		}
		testutil.RequireResult(root.Txn(t.Context()).Then(puts...).Commit())(t)
	}
	h.startBothTiers()
	compare := clientv3.Compare(clientv3.Value(prefix), "=", "value").WithPrefix()
	heavyCount := h.startHeavyWorker(concurrency, clientv3.OpTxn([]clientv3.Cmp{compare}, []clientv3.Op{clientv3.OpPut(driver.KeyPrefix+"heavy", "")}, nil))
	h.runLightWorkers(heavyCount, 8*concurrency)
}
