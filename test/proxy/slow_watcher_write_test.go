package proxy

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// starvedConnection reads at most 400 KB a second, like a worker that is short of CPU time.
type starvedConnection struct{ net.Conn }

func (c starvedConnection) Read(buffer []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 4000)])
}

// The first PING of the write's confirmation waits behind the events in the socket. See journal/calls-behind-events.md.
func TestKnownIssueWriteOfLaggingWorkerWaitsBehindItsEvents(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	const eventCount, eventBytes, maxCommitDelay = 500, 10_000, 250 * time.Millisecond
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	writer, path := c.NewClient(), filepath.Join(t.TempDir(), "socket")
	host := cluster.NewProcess(t, "host", "proxy", "--listen", "unix:"+path, "--endpoints", c.GetEndpoints()[0])
	host.Start()
	host.WaitForLog("serving clients")
	dialSocket := func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
		return starvedConnection{conn}, err
	}
	config := c.BuildClientConfig("unix:" + path)
	config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(dialSocket),
		grpc.WithInitialWindowSize(4<<20), grpc.WithInitialConnWindowSize(4<<20))
	worker := testutil.RequireResult(clientv3.New(config))(t)
	defer worker.Close()
	<-worker.Watch(ctx, "config", clientv3.WithCreatedNotify())
	results := writer.Watch(ctx, "result", clientv3.WithCreatedNotify())
	<-results
	for range eventCount {
		testutil.RequireResult(writer.Put(ctx, "config", strings.Repeat("v", eventBytes)))(t)
	}
	startTime := time.Now()
	go func() { _, _ = worker.Put(ctx, "result", "") }()
	<-results
	if delay := time.Since(startTime); delay > maxCommitDelay {
		t.Errorf("another client saw the put after %v, expected at most %v", delay, maxCommitDelay)
	}
}
