package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/platform/memory"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The quota is above the default, so that two copies of the data exceed the memory limit.
func TestStalledBackupIsReportedAndStaysWithinMemoryLimit(t *testing.T) {
	t.Parallel()
	const limitKiB, keyCount, valueBytes = 256 << 10, 1100, 100_000
	flags := []string{"--memory-limit", fmt.Sprint(limitKiB, "KiB"), "--quota=150MiB"}
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: flags})
	client := c.NewClient()
	putAllKeys := func(letter string) {
		value := strings.Repeat(letter, valueBytes)
		testutil.RequireNoError(t, putConcurrently(newTestContext(t), client, 8, keyCount, keyCount, value))
	}
	putAllKeys("a")
	maintenance := pb.NewMaintenanceClient(c.NewClient().ActiveConnection())
	stream := testutil.RequireResult(maintenance.Snapshot(t.Context(), &pb.SnapshotRequest{}))(t)
	response, err := stream.Recv()
	requireOutput(t, "ok; sending a backup: ", c.RunQuorate, "status")
	putAllKeys("b")
	putAllKeys("c")
	var backup bytes.Buffer
	for ; err == nil; response, err = stream.Recv() {
		backup.Write(response.Blob)
	}
	if !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	machine := fsm.New()
	testutil.RequireNoError(t, machine.Restore(testutil.RequireResult(snapshot.Read(&backup))(t).Image))
	if count := machine.GetStore().GetSizes().KeyCount; count != keyCount {
		t.Errorf("the backup has %d keys, expected %d", count, keyCount)
	}
	if !memory.IsRaceBuild() {
		requirePeakMemoryBelow(t, c.Replicas[0], limitKiB)
	}
}
