package e2e

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The first key is a counter. Each list must show its value from before the call, whichever evaluation it shares.
// Once alice has lost her role, no list of hers may show a value that was written afterwards.
func TestConcurrentListsAreCurrentAndAuthorized(t *testing.T) {
	t.Parallel()
	// A proxy holds a response of one chunk and a longer one in different ways.
	for name, test := range map[string]struct {
		valueBytes int
		hasProxy   bool
	}{"replica": {500, false}, "proxy, 150 KB": {128, true}, "proxy, 500 KB": {500, true}} {
		t.Run(name, func(t *testing.T) { checkConcurrentLists(t, test.valueBytes, test.hasProxy) })
	}
}

func checkConcurrentLists(t *testing.T, valueBytes int, hasProxy bool) {
	t.Parallel()
	const keyCount, readerCount, revocationValue, lastValue = 1000, 32, 20, 40
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit", "256MiB"}})
	enableAuth(t, c)
	config := c.BuildClientConfig()
	if hasProxy {
		config = c.BuildClientConfig(c.StartProxy().ClientAddress)
	}
	root := newUserClient(t, config, "root", rootPassword)
	alice := newUserClient(t, config, "alice", alicePassword)
	var puts errgroup.Group
	for index := 1; index < keyCount; index++ {
		puts.Go(func() error {
			_, err := root.Put(t.Context(), fmt.Sprint("jobs/", index), strings.Repeat("x", valueBytes))
			return err
		})
	}
	testutil.RequireNoError(t, puts.Wait())
	putValue(t, root, "jobs/0", "0")

	var writtenValue, listCount atomic.Int64
	var readers sync.WaitGroup
	for index := range readerCount {
		client := []*clientv3.Client{root, alice}[index%2]
		readers.Go(func() {
			for minValue := int64(0); minValue < lastValue; minValue = writtenValue.Load() {
				response, err := client.Get(t.Context(), "jobs/", clientv3.WithPrefix())
				listCount.Add(1)
				if client == alice && errors.Is(err, rpctypes.ErrPermissionDenied) && writtenValue.Load() >= revocationValue-1 {
					return
				}
				if err != nil || len(response.Kvs) != keyCount {
					t.Errorf("the list failed with %v, or lacks keys", err)
					return
				}
				value, _ := strconv.ParseInt(string(response.Kvs[0].Value), 10, 64)
				if value < minValue || (client == alice && value >= revocationValue) {
					t.Errorf("%s read the value %d, expected at least %d, and from alice less than %d",
						client.Username, value, minValue, revocationValue)
					return
				}
			}
		})
	}
	for value := int64(1); value <= lastValue && !t.Failed(); value++ {
		testutil.WaitUntil(t, "more lists have ended", func() bool { return listCount.Load() >= 8*value || t.Failed() })
		if value == revocationValue {
			testutil.RequireResult(root.UserRevokeRole(t.Context(), "alice", "jobs"))(t)
		}
		putValue(t, root, "jobs/0", fmt.Sprint(value))
		writtenValue.Store(value)
	}
	writtenValue.Store(lastValue)
	readers.Wait()
}

// A response in parts is evaluated twice, and its length is sent before the second evaluation checks the permission.
func TestListInPartsReportsRevokedPermission(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes, readerCount, revocationCount = 128, 96 << 10, 4, 15
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c)
	root := newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	alice := newUserClient(t, c.BuildClientConfig(), "alice", alicePassword)
	for index := range keyCount {
		putValue(t, root, fmt.Sprint("jobs/", index), strings.Repeat("x", valueBytes))
	}
	for range revocationCount {
		var readers errgroup.Group
		var hasListed atomic.Bool
		for range readerCount {
			readers.Go(func() error {
				for {
					_, err := alice.Get(t.Context(), "jobs/", clientv3.WithPrefix())
					hasListed.Store(true)
					if errors.Is(err, rpctypes.ErrPermissionDenied) {
						return nil
					} else if err != nil {
						return err
					}
				}
			})
		}
		testutil.WaitUntil(t, "a list has ended", hasListed.Load)
		testutil.RequireResult(root.UserRevokeRole(t.Context(), "alice", "jobs"))(t)
		testutil.RequireNoError(t, readers.Wait())
		testutil.RequireResult(root.UserGrantRole(t.Context(), "alice", "jobs"))(t)
	}
}
