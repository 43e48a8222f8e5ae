package clients

import (
	"fmt"
	"sync"
	"syscall"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestObserverPrintsLeaderThatResignsDuringItsStart(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, ctx := c.NewClient(), testutil.NewContext(t)
	service := coordinationpb.NewCoordinationClient(stock.ActiveConnection())
	var candidates []*coordinationpb.Contender
	for index := range 5 {
		request := &coordinationpb.AcquireRequest{
			Name: []byte("job"), Lease: grantLease(t, stock), Value: fmt.Append(nil, "value", index),
		}
		candidates = append(candidates, testutil.RequireResult(service.Acquire(ctx, request))(t).Contender)
	}
	resignLeaders := sync.OnceValue(func() error {
		for _, leader := range candidates[:3] {
			release := &coordinationpb.ReleaseRequest{Key: leader.Key, Lease: leader.Lease, Token: leader.Token}
			if _, err := service.Release(ctx, release); err != nil {
				return err
			}
		}
		return nil
	})
	// A page has two candidates. Three resign before a second page, or else before the watch.
	endpoint := startRelay(t, stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method == etcdserverpb.Watch_Watch_FullMethodName && resignLeaders() != nil {
			return resignLeaders()
		}
		if method != coordinationpb.Coordination_ListContenders_FullMethodName {
			return forwardCall(stream)
		}
		request := &coordinationpb.ListContendersRequest{}
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		if len(request.PageToken) > 0 && resignLeaders() != nil {
			return resignLeaders()
		}
		request.Limit = 2
		response, err := service.ListContenders(ctx, request)
		if err != nil {
			return err
		}
		return stream.SendMsg(response)
	})
	observer := startCommand(t, c, "elect", "job", "--observe", "--endpoints", endpoint)
	observer.WaitForLog("value3")
	observer.SendSignal(syscall.SIGINT)
	expectExit(t, observer, 0, `\d+\tvalue0\n\d+\tvalue1\n\d+\tvalue2\n\d+\tvalue3`)
}
