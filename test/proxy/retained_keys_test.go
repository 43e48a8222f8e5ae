package proxy

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// A response that is completed after the revocation has kept its keys, outside every budget.
func TestRevokedViewEndsResponsesThatCollectTheirKeysFirst(t *testing.T) {
	t.Parallel()
	// The output budget is 16 MiB, of which views may retain half.
	const listMiB, overwrittenMiB = 12, 12
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=256MiB"}})
	client, ctx, megabyte := c.NewClient(), newContext(t), strings.Repeat("v", 1<<20)
	leaseID := testutil.RequireResult(client.Grant(ctx, 3600))(t).ID
	for index := range listMiB {
		testutil.RequireResult(client.Put(ctx, fmt.Sprint("a", index, megabyte), "", clientv3.WithLease(leaseID)))(t)
	}
	conn := dialWithSmallWindow(t, c.Replicas[0].ClientAddress)
	for method, request := range map[string]proto.Message{
		pb.KV_Range_FullMethodName:              &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND},
		pb.Lease_LeaseTimeToLive_FullMethodName: &pb.LeaseTimeToLiveRequest{ID: int64(leaseID), Keys: true},
	} {
		// The replica checks the view periodically, so an attempt can come too early.
		cluster.WaitUntil(t, method+" fails", func() error {
			call := testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, method, grpc.MaxCallRecvMsgSize(2*listMiB<<20)))(t)
			testutil.RequireNoError(t, call.SendMsg(request))
			testutil.RequireResult(call.Header())(t)
			for range overwrittenMiB {
				testutil.RequireResult(client.Compact(ctx, testutil.RequireResult(client.Put(ctx, "z", megabyte))(t).Header.Revision))(t)
			}
			time.Sleep(200 * time.Millisecond)
			if err := call.RecvMsg(new(emptypb.Empty)); !strings.Contains(fmt.Sprint(err), "retaining it exceeds the output memory limit") {
				return errors.Join(errors.New("the call did not fail at the output memory limit"), err)
			}
			return nil
		})
	}
}
