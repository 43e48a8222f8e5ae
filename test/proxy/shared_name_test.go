package proxy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Two living proxies have one name if they listen at the same path, as in two containers. The first keeps its client
// after its socket file has been moved away.
func TestFailoverFailsNoWriteAfterStartOfProxyWithSameName(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{}), newContext(t)
	directory := filepath.Join(testutil.MakeMemoryDirectory(t), "run")
	startProxy := func() pb.KVClient {
		testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
		address := "unix:" + filepath.Join(directory, "socket")
		proxy := cluster.NewProcess(t, "proxy", "proxy", "--listen", address, "--endpoints", strings.Join(c.GetEndpoints(), ","))
		proxy.Start()
		proxy.WaitForLog("serving clients")
		kv := pb.NewKVClient(dialWithoutRetries(t, address))
		testutil.RequireResult(kv.Put(ctx, &pb.PutRequest{Key: []byte("first")}))(t)
		return kv
	}
	kv := startProxy()
	testutil.RequireNoError(t, os.Rename(directory, directory+".moved"))
	startProxy()
	c.WaitForLeader().Pause()
	put := &pb.PutRequest{Key: []byte("key")}
	testutil.RequireResult(kv.Put(ctx, put))(t)
	if version := testutil.RequireResult(kv.Range(ctx, &pb.RangeRequest{Key: put.Key}))(t).Kvs[0].Version; version != 1 {
		t.Errorf("the key has version %d, expected 1", version)
	}
}
