package upgrade

import (
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestReplaceTakesOverProxyOfPreviousRelease(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	address := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	requirePut := func() {
		t.Helper()
		conn := testutil.RequireResult(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		defer conn.Close()
		testutil.RequireResult(pb.NewKVClient(conn).Put(testutil.NewContext(t), &pb.PutRequest{Key: []byte("key")}, grpc.WaitForReady(true)))(t)
	}
	predecessor := cluster.NewProcess(t, "predecessor", "proxy", "--listen", address, "--endpoints", c.Replicas[0].ClientAddress)
	predecessor.CommandPrefix = previousRelease.getCommandPrefix(t)
	predecessor.Start()
	predecessor.WaitForLog("serving clients")
	requirePut()

	successor := cluster.NewProcess(t, "successor", append(predecessor.Arguments, "--replace")...)
	successor.Start()
	successor.WaitForLog("serving clients")
	predecessor.WaitForExit()
	requirePut()
}
