package proxy

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Lists that time out are merged with the others, and some of them are the ones that the proxy sends upstream.
func TestMergedListsAreCurrentAndOutlastCanceledOnes(t *testing.T) {
	t.Parallel()
	const keyCount, workerCount, listCount = 8, 8, 10
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy, direct, ctx := c.StartProxy(), c.NewClient(), newContext(t)
	for index := range keyCount {
		testutil.RequireResult(direct.Put(ctx, fmt.Sprint("list/", index), strings.Repeat("v", 100<<10)))(t)
	}
	var workers errgroup.Group
	for range workerCount {
		client := proxy.NewClient()
		workers.Go(func() error {
			for index := range listCount {
				shortCtx, cancel := context.WithTimeout(ctx, time.Duration(index)*time.Millisecond)
				_, _ = client.Get(shortCtx, "list/", clientv3.WithPrefix())
				cancel()
				put, err := direct.Put(ctx, "other", "")
				if err != nil {
					return err
				}
				list, err := client.Get(ctx, "list/", clientv3.WithPrefix())
				if err != nil {
					return err
				}
				if len(list.Kvs) != keyCount || list.Header.Revision < put.Header.Revision {
					return fmt.Errorf("the list has %d keys at revision %d, expected %d keys at revision %d or later",
						len(list.Kvs), list.Header.Revision, keyCount, put.Header.Revision)
				}
			}
			return nil
		})
	}
	testutil.RequireNoError(t, workers.Wait())
}
