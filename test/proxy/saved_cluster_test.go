package proxy

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func formatClusterID(id uint64) string { return strconv.FormatUint(id, 16) }

// replaceByEmptyCluster starts an unrelated cluster at the address of the only replica.
func replaceByEmptyCluster(c *cluster.Cluster) {
	c.Replicas[0].Kill()
	c.Replicas[0].WipeDisk()
	c.Replicas[0].RemoveWitness()
	c.StartAll()
}

// requireClusterRefusal waits until proxy refuses an unrelated cluster.
func requireClusterRefusal(t *testing.T, proxy *cluster.Process, expectedID uint64) {
	t.Helper()
	proxy.WaitForLog(fmt.Sprintf("expected %x or one that was restored from it", expectedID))
}

func TestProxyKeepsItsClusterAcrossRestartsAndRestores(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	firstID := c.GetID()
	proxy := c.StartProxy("--cluster-id", formatClusterID(firstID))
	c.Replicas[0].Kill()
	c.RestoreEmpty(firstID)
	c.StartAll()
	restoredID := c.GetID()
	proxy.WaitUntilReady()
	proxy.Kill()
	replaceByEmptyCluster(c)
	proxy.Start()
	requireClusterRefusal(t, proxy.Process, restoredID)

	proxy.Kill()
	proxy.Arguments = append(proxy.Arguments, "--cluster-id", formatClusterID(c.GetID()))
	proxy.Start()
	proxy.WaitUntilReady()
}

func TestRestartedProxyRefusesEmptyClusterByDefault(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	clusterID := c.GetID()
	workingDirectory := t.TempDir()
	readOnlyPrefix := []string{"env", "--chdir", "/proc"}
	var proxies []*cluster.Process
	for _, prefix := range [][]string{{"env", "--chdir", workingDirectory}, readOnlyPrefix} {
		address := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
		proxy := cluster.NewProcess(t, "proxy", "proxy", "--listen", address, "--socket-mode", "660",
			"--endpoints", c.Replicas[0].ClientAddress)
		proxy.CommandPrefix = prefix
		proxy.Environment = []string{"QUORATE_STATE_DIR="}
		proxy.Start()
		proxy.WaitForLog("using upstream")
		proxy.Kill()
		proxies = append(proxies, proxy)
	}
	replaceByEmptyCluster(c)
	for _, proxy := range proxies {
		proxy.Start()
	}
	for _, proxy := range proxies {
		requireClusterRefusal(t, proxy, clusterID)
	}

	proxies[0].Kill()
	paths := testutil.RequireResult(filepath.Glob(filepath.Join(workingDirectory, "quorate-proxy", "*")))(t)
	if len(paths) != 1 {
		t.Fatalf("the state directory has the files %v, expected one", paths)
	}
	testutil.RequireNoError(t, os.WriteFile(paths[0], []byte("{}"), 0o600))
	proxies[0].Start()
	requireExitCode(t, proxies[0], 1)
	proxies[0].WaitForLog("name it with --cluster-id")
}

// Each process of the harness has a state directory of its own.
func TestSuccessorInheritsClusterOfReplacedProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	clusterID := c.GetID()
	proxy := c.StartProxy()
	replaceByEmptyCluster(c)
	requireClusterRefusal(t, startSuccessor(t, proxy.Process), clusterID)
}

func TestRestartedProxyReachesMembersThatItHasDiscovered(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	proxy := c.StartProxyTo([]string{c.Replicas[0].ClientAddress})
	proxy.Kill()
	c.Replicas[0].Kill()
	proxy.Start()
	proxy.WaitUntilReady()
}

func TestCallsThatWaitForProxysClusterAreRefusedIfTheyNameAnother(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	replica := c.Replicas[0]
	clusterID := c.GetID()
	leaseID := int64(testutil.RequireResult(c.NewClient().Grant(newContext(t), 600))(t).ID)
	address := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	replica.Pause()
	proxy := cluster.NewProcess(t, "proxy", "proxy", "--listen", address, "--endpoints", replica.ClientAddress)
	proxy.Start()
	proxy.WaitForLog("serving clients")
	conn := dialWithoutRetries(t, address)
	key := []byte("key")
	watchRequest := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}
	requests := map[string]any{
		pb.KV_Range_FullMethodName:                       &pb.RangeRequest{Key: key},
		pb.KV_Txn_FullMethodName:                         &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}},
		pb.Lease_LeaseKeepAlive_FullMethodName:           &pb.LeaseKeepAliveRequest{ID: leaseID},
		pb.Watch_Watch_FullMethodName:                    watchRequest,
		coordinationpb.Coordination_Renew_FullMethodName: &coordinationpb.RenewRequest{Lease: leaseID},
		coordinationpb.Coordination_Wait_FullMethodName:  &coordinationpb.WaitRequest{Key: []byte("lock/1"), Token: 1},
	}
	ctx := metadata.AppendToOutgoingContext(newContext(t), outcome.ClusterIDMetadataKey, formatClusterID(clusterID^1))
	streams := map[string]grpc.ClientStream{}
	for method, request := range requests {
		streams[method] = startRequest(ctx, t, conn, method, request)
	}
	waitForTransmission()
	replica.Resume()
	for method, stream := range streams {
		if err := stream.RecvMsg(new(pb.CompactionResponse)); !outcome.IsOtherCluster(err) {
			t.Errorf("%s returned %v, expected the refusal of another cluster", method, err)
		}
	}
}

// startRequest sends the only request of a unary call, or the first of a stream.
func startRequest(ctx context.Context, t *testing.T, conn *grpc.ClientConn, method string, request any) grpc.ClientStream {
	isStream := method == pb.Watch_Watch_FullMethodName || method == pb.Lease_LeaseKeepAlive_FullMethodName
	description := &grpc.StreamDesc{ClientStreams: isStream, ServerStreams: isStream}
	stream := testutil.RequireResult(conn.NewStream(ctx, description, method))(t)
	testutil.RequireNoError(t, stream.SendMsg(request))
	return stream
}
