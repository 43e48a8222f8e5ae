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

	"quorate/internal/platform/memory"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWriteCanceledDuringPauseIsNotExecuted(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--election-timeout", "5s"}})
	follower := c.ListReplicasExcept(c.WaitForLeader())[0]
	client := follower.NewClient()
	// The kernel enlarges the receive buffer for these.
	for range 4 {
		putValue(t, client, "large", strings.Repeat("x", 1<<20))
	}
	putValue(t, client, "lock", "free")
	follower.Pause()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	// These requests come between the write and its cancellation, and exceed what a poller usually reads between two flushes.
	for range 8 {
		time.AfterFunc(200*time.Millisecond, func() { _, _ = client.Put(ctx, "large", strings.Repeat("x", 36<<10)) })
	}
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

// putConcurrently stops at the first error, which includes a refusal.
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
	var walBytes int64
	ctx, client, result := newTestContext(t), c.NewClient(), make(chan error, 1)
	go func() { result <- putConcurrently(ctx, client, 32, 1000, 20, strings.Repeat("x", 500_000)) }()
	for ; len(result) == 0; time.Sleep(10 * time.Millisecond) {
		walBytes = max(walBytes, countDirectoryBytes(filepath.Join(c.Replicas[0].DataDirectory, "wal")))
	}
	testutil.RequireNoError(t, <-result)
	if walBytes == 0 || walBytes > maxWALBytes {
		t.Fatalf("WAL has %d bytes, expected 1 to %d", walBytes, maxWALBytes)
	}
}

func TestFollowerBehindLogInMemoryCatchesUpFromWAL(t *testing.T) {
	t.Parallel()
	// With this limit, a replica keeps 16 MiB of log in memory.
	c := cluster.Start(t, cluster.Options{Flags: []string{"--memory-limit", "512MiB", "--election-timeout", "3s"}})
	leader := c.WaitForLeader()
	follower := c.ListReplicasExcept(leader)[0]
	testutil.RequireNoError(t, putConcurrently(newTestContext(t), follower.NewClient(), 1, 1, 1, "x"))
	follower.Pause()
	testutil.RequireNoError(t, putConcurrently(newTestContext(t), leader.NewClient(), 8, 600, 20, strings.Repeat("x", 100_000)))
	follower.Resume()
	client := follower.NewClient()
	cluster.WaitUntil(t, "the follower answers a linearizable read", func() error {
		_, err := client.Get(newTestContext(t), "0")
		return err
	})
	if strings.Contains(follower.ReadLog(), "installing a snapshot") {
		t.Fatal("the follower installed a snapshot, expected it to receive the leader's WAL")
	}
}

func readMemoryKiB(t *testing.T, replica *cluster.Replica, fieldName string) (sizeKiB int) {
	t.Helper()
	status := testutil.RequireResult(os.ReadFile(fmt.Sprintf("/proc/%d/status", replica.GetPID())))(t)
	_, field, _ := strings.Cut(string(status), fieldName+":")
	testutil.RequireResult(fmt.Sscan(field, &sizeKiB))(t)
	return sizeKiB
}

func requirePeakMemoryBelow(t *testing.T, replica *cluster.Replica, limitKiB int) {
	t.Helper()
	peakKiB := readMemoryKiB(t, replica, "VmHWM")
	if peakKiB >= limitKiB {
		t.Fatalf("peak resident size of %s is %d KiB, expected below %d", replica.Name, peakKiB, limitKiB)
	}
	t.Logf("peak resident size of %s is %d MiB", replica.Name, peakKiB>>10)
}

// rebuildFullFollower makes a follower with a full quota receive another, and checks every replica's peak memory.
func rebuildFullFollower(t *testing.T, flags ...string) *cluster.Replica {
	if memory.IsRaceBuild() {
		t.Skip("the race detector's shadow memory is outside the heap")
	}
	t.Parallel()
	const limitKiB = 1 << 20
	flags = append(flags, "--memory-limit", fmt.Sprint(limitKiB, "KiB"), "--election-timeout", "3s")
	c := cluster.Start(t, cluster.Options{Flags: flags})
	leader := c.WaitForLeader()
	follower, client, value := c.ListReplicasExcept(leader)[0], leader.NewClient(), strings.Repeat("x", 100_000)
	fillQuota := func() {
		requireError(t, putConcurrently(newTestContext(t), client, 32, limitKiB/100, limitKiB/100, value), "space exceeded")
	}
	fillQuota()
	follower.Kill()
	// Two quotas exceed the WAL that the leader retains.
	for range 2 {
		testutil.RequireResult(client.Delete(newTestContext(t), "", clientv3.WithPrefix()))(t)
		cluster.WaitUntil(t, "puts are accepted again", func() error { return putConcurrently(newTestContext(t), client, 1, 1, 1, value) })
		fillQuota()
	}
	// The follower loads a full state, and then receives another.
	follower.Start()
	follower.WaitUntilReady()
	follower.WaitForLog("installing a snapshot")
	for _, replica := range c.Replicas {
		requirePeakMemoryBelow(t, replica, limitKiB)
	}
	return follower
}

func TestFullClusterStaysWithinMemoryLimit(t *testing.T) {
	rebuildFullFollower(t).WaitForLog("closing the client port to load a snapshot")
}

func TestFollowerWithRoomForTwoStatesKeepsServing(t *testing.T) {
	follower := rebuildFullFollower(t, "--quota=125MiB")
	if strings.Contains(follower.ReadLog(), "closing the client port") {
		t.Error("the follower has closed its client port, expected it to install the snapshot in memory")
	}
	cluster.WaitUntil(t, "the follower has released its former state", func() error {
		const minReleasedKiB = 64 << 10
		if releasedKiB := readMemoryKiB(t, follower, "VmHWM") - readMemoryKiB(t, follower, "VmRSS"); releasedKiB < minReleasedKiB {
			return fmt.Errorf("the resident size is %d KiB below its peak, expected at least %d", releasedKiB, minReleasedKiB)
		}
		return nil
	})
}
