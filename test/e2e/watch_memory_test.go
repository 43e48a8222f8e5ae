package e2e

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/memory"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestFullReplicaWithMostWatchesStaysWithinMemoryLimit(t *testing.T) {
	if memory.IsRaceBuild() {
		t.Skip("the race detector's shadow memory is outside the heap")
	}
	// It saturates the disk, and so is not parallel.
	t.Run("100 KiB values", func(t *testing.T) { checkPeakWithMostWatches(t, 128, 100<<10) })
	t.Run("10 KB values", func(t *testing.T) { checkPeakWithMostWatches(t, 128, 10_000) })
}

func checkPeakWithMostWatches(t *testing.T, limitMiB uint64, valueBytes int) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{fmt.Sprintf("--memory-limit=%dMiB", limitMiB)}})
	client := c.NewClient()
	stream := testutil.RequireResult(pb.NewWatchClient(client.ActiveConnection()).Watch(t.Context()))(t)
	for index := range 31 {
		key := fmt.Append(make([]byte, 1<<20), index)
		testutil.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}))
		testutil.RequireResult(stream.Recv())(t)
	}
	value := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	keyCount := int(testutil.RequireResult(c.Replicas[0].GetStatus())(t).DbSizeQuota) * 9 / 10 / valueBytes
	var writers errgroup.Group
	deadline := time.Now().Add(10 * time.Second)
	for range 32 {
		writers.Go(func() (err error) {
			for err == nil && time.Now().Before(deadline) {
				_, err = client.Put(t.Context(), fmt.Sprint("a", rand.IntN(keyCount)), string(value))
			}
			return err
		})
	}
	testutil.RequireNoError(t, writers.Wait())
	process := testutil.RequireResult(procfs.NewProc(c.Replicas[0].GetPID()))(t)
	if peakMiB := testutil.RequireResult(process.NewStatus())(t).VmHWM >> 20; peakMiB > limitMiB {
		t.Errorf("the peak resident size is %d MiB, expected at most the limit of %d MiB", peakMiB, limitMiB)
	}
}
