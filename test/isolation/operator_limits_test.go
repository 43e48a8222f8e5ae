package isolation

import (
	"context"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestExcessBackupIsRefusedWithLimitName(t *testing.T) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	// With a fixed flow-control window, an unread backup of 16 MiB keeps its slot.
	config := c.BuildClientConfig(c.GetEndpoints()...)
	config.DialOptions = append(config.DialOptions, grpc.WithStaticStreamWindowSize(64<<10))
	client := testutil.RequireResult(clientv3.New(config))(t)
	defer client.Close()
	for index := range 16 {
		testutil.RequireResult(client.Put(t.Context(), formatLargeKey(index), strings.Repeat("v", 1<<20)))(t)
	}
	startBackup := func(ctx context.Context) error {
		_, err := testutil.RequireResult(pb.NewMaintenanceClient(client.ActiveConnection()).Snapshot(ctx, &pb.SnapshotRequest{}))(t).Recv()
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 2 {
		testutil.RequireNoError(t, startBackup(ctx))
	}
	requireRefusal(t, startBackup(ctx), "limit of 2 backups")
	cancel()
	cluster.WaitUntil(t, "a backup starts after the cancellation", func() error { return startBackup(t.Context()) })
}

func TestExcessTopCommandIsRefusedWithLimitName(t *testing.T) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	const commandCount = 5
	outputs := make(chan string, commandCount)
	for range commandCount {
		go func() {
			output, _ := cluster.BuildCommand(t.Context(), nil, "top", "--duration=1m", "--endpoints", c.GetEndpoints()[0]).CombinedOutput()
			outputs <- string(output)
		}()
	}
	const expectedText = "limit of 4 `quorate top` commands"
	if output := <-outputs; !strings.Contains(output, expectedText) {
		t.Fatalf("output of the first command to exit is %q, expected one that contains %q", output, expectedText)
	}
}
