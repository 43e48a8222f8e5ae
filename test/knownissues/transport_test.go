package knownissues

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// python3-etcd3gw parses each chunk as a document, and stops silently at one that is incomplete.
func TestKnownIssueLargeJSONWatchResponseIsSplit(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=256MiB"}})
	client := c.NewClient()
	for index := range 4 {
		testutil.RequireResult(client.Put(t.Context(), fmt.Sprint("a", index), strings.Repeat("v", 1<<20)))(t)
	}
	conn := testutil.RequireResult(net.Dial("tcp", c.Replicas[0].ClientAddress))(t)
	defer conn.Close()
	const body = `{"create_request":{"key":"YQ==","range_end":"Yg==","prev_kv":true}}`
	testutil.RequireResult(fmt.Fprintf(conn, "POST /v3/watch HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body))(t)
	reader := bufio.NewReader(conn)
	for testutil.RequireResult(reader.ReadString('\n'))(t) != "\r\n" {
		continue
	}
	readChunk := func() string {
		sizeLine := strings.TrimSpace(testutil.RequireResult(reader.ReadString('\n'))(t))
		chunk := make([]byte, testutil.RequireResult(strconv.ParseInt(sizeLine, 16, 32))(t)+int64(len("\r\n")))
		testutil.RequireResult(io.ReadFull(reader, chunk))(t)
		return strings.TrimSuffix(string(chunk), "\r\n")
	}
	readChunk()
	testutil.RequireResult(client.Delete(t.Context(), "a", clientv3.WithPrefix()))(t)
	if chunk := readChunk(); !strings.HasSuffix(chunk, "}\n") {
		t.Errorf("the first chunk of the delete has %d bytes, and is not the whole document", len(chunk))
	}
}

func TestKnownIssueFullReplicaWithMostWatchesExceedsMemoryLimit(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	const limitMiB, valueBytes = 128, 100 << 10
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
