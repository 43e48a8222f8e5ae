package overload

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// A leader that exhausts its quota pauses for the rest of each period, and its idle followers count that as its delay.
func TestLargeReadsUnderCPUQuotaKeepLeader(t *testing.T) {
	skipWithoutRoot(t)
	t.Parallel()
	const quotaCores, readerCount, transactionCount, putsPerTransaction = 0.25, 8, 200, 100
	c := cluster.Start(t, cluster.Options{Environment: []string{"GOMAXPROCS=2"}})
	leader := c.WaitForLeader()
	client := leader.NewClient()
	for transactionIndex := range transactionCount {
		puts := make([]clientv3.Op, putsPerTransaction)
		for index := range puts {
			puts[index] = clientv3.OpPut(strconv.Itoa(transactionIndex*putsPerTransaction+index), strconv.Itoa(index))
		}
		testutil.RequireResult(client.Txn(t.Context()).Then(puts...).Commit())(t)
	}
	for _, replica := range c.Replicas {
		replica.LimitCPU(quotaCores)
	}
	follower := c.ListReplicasExcept(leader)[0]
	expectedTerm := testutil.RequireResult(follower.GetStatus())(t).RaftTerm
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for range readerCount {
		readers.Go(func() {
			for ctx.Err() == nil {
				// Only the CPU time of the range matters.
				_, _ = client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithLimit(1), clientv3.WithSort(clientv3.SortByValue, clientv3.SortDescend))
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if term := testutil.RequireResult(follower.GetStatus())(t).RaftTerm; term != expectedTerm {
			t.Fatalf("the term is %d, expected %d without an election", term, expectedTerm)
		}
	}
}
