package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWriteCanceledDuringPauseIsNotExecuted(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	follower := c.ListReplicasExcept(c.WaitForLeader())[0]
	client := follower.NewClient()
	putValue(t, client, "lock", "free")
	follower.Pause()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := client.Put(ctx, "lock", "held")
	requireError(t, err, "deadline exceeded")
	// grpc-go writes its RST_STREAM after the call has returned, and reports nothing when it has.
	time.Sleep(time.Second)
	follower.Resume()
	putValue(t, client, "later", "")
	requireValue(t, client, "lock", "free")
}

func countDirectoryBytes(directory string) (byteCount int64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// putConcurrently stops at the first error.
func putConcurrently(ctx context.Context, client *clientv3.Client, writerCount, putCount, keyCount int, value string) error {
	var writers errgroup.Group
	var startedCount atomic.Int64
	for range writerCount {
		writers.Go(func() (err error) {
			for index := int(startedCount.Add(1)); index <= putCount && err == nil; index = int(startedCount.Add(1)) {
				_, err = client.Put(ctx, fmt.Sprint(index%keyCount), value)
			}
			return err
		})
	}
	return writers.Wait()
}

func TestWALStaysWithinItsLimit(t *testing.T) {
	t.Parallel()
	const maxWALBytes = 4*(32<<20) + 192<<20
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--snapshot-log-size", "32MiB", "--history-size", "128MiB"}})
	testutil.RequireNoError(t, putConcurrently(newTestContext(t), c.NewClient(), 32, 1000, 20, strings.Repeat("x", 500_000)))
	// Released segments stay for reuse, so the final size is the peak.
	if walBytes := countDirectoryBytes(filepath.Join(c.Replicas[0].DataDirectory, "wal")); walBytes == 0 || walBytes > maxWALBytes {
		t.Fatalf("WAL has %d bytes, expected 1 to %d", walBytes, maxWALBytes)
	}
}
