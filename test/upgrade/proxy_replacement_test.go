package upgrade

import (
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Releases before cluster version 3 have no --replace, so their proxy keeps serving until it is stopped.
func TestReplaceTakesOverOrLeavesProxyOfEarlierRelease(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, previous release) {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
		address := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
		requirePut := func() {
			t.Helper()
			conn := testutil.RequireResult(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
			defer conn.Close()
			testutil.RequireResult(pb.NewKVClient(conn).Put(testutil.NewContext(t), &pb.PutRequest{Key: []byte("key")}, grpc.WaitForReady(true)))(t)
		}
		predecessor := cluster.NewProcess(t, "predecessor", "proxy", "--listen", address, "--endpoints", c.Replicas[0].ClientAddress)
		predecessor.CommandPrefix = previous.getCommandPrefix(t)
		predecessor.Start()
		predecessor.WaitForLog("serving clients")
		requirePut()

		successor := cluster.NewProcess(t, "successor", append(predecessor.Arguments, "--replace")...)
		if successor.Start(); previous.version < fsm.Version3 {
			successor.WaitForLog("but not by a running proxy")
			if exitCode := successor.WaitForExit(); exitCode != 1 {
				t.Errorf("the exit code of the successor is %d, expected 1", exitCode)
			}
			requirePut()
			predecessor.Stop()
			successor.Start()
		}
		successor.WaitForLog("serving clients")
		predecessor.WaitForExit()
		requirePut()
	})
}
