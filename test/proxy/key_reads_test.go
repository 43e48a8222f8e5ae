package proxy

import (
	"maps"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
	"quorate/test/cluster"
)

// The streams share a connection, so their messages arrive together and share a barrier.
func TestMessagesOfOneBarrierKeepTheirResponsesAndLimits(t *testing.T) {
	t.Parallel()
	c, poller := cluster.Start(t, cluster.Options{ReplicaCount: 1}), reactortest.StartGroup(t).SelectPoller()
	client := c.NewClient()
	for key, valueBytes := range map[string]int{"small": 100, "medium": 100 << 10, "large": 200 << 10} {
		testutil.RequireResult(client.Put(newContext(t), key, strings.Repeat("v", valueBytes)))(t)
	}
	conn := testutil.RequireResult(rpc.Dial(newContext(t), c.Replicas[0].ClientAddress, rpc.ClientOptions{Poller: poller}))(t)
	t.Cleanup(conn.Close)
	small := &pb.RangeRequest{Key: []byte("small")}
	requests := []*pb.RangeRequest{
		small, {Key: []byte("missing")}, {}, small, {Key: small.Key, Serializable: true}, {Key: small.Key, RangeEnd: []byte("t")},
		{Key: []byte("large")}, small,
	}
	expectedForms := []batchrpc.Form{
		batchrpc.FormKeyValue, batchrpc.FormMessage, batchrpc.FormError, batchrpc.FormKeyValue, batchrpc.FormKeyValue, batchrpc.FormMessage,
		batchrpc.FormSeparate, batchrpc.FormKeyValue,
	}
	requests = append(requests, slices.Repeat([]*pb.RangeRequest{{Key: []byte("medium")}}, 12)...)
	var channels [3]batchrpc.Channel
	var exchanges [len(channels)][]formExchange
	for streamIndex := range channels {
		for _, request := range requests {
			exchange := formExchange{testutil.RequireResult(proto.Marshal(request))(t), make(chan batchrpc.Form, 1)}
			exchanges[streamIndex] = append(exchanges[streamIndex], exchange)
		}
	}
	poller.GetExecutor().Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		for streamIndex := range channels {
			channels[streamIndex].Connect(flushQueue, replicaUpstream{conn})
			for _, exchange := range exchanges[streamIndex] {
				channels[streamIndex].Send(flushQueue, exchange)
			}
		}
	}))
	inlineCount := 0
	for streamIndex := range channels {
		mediumCounts := map[batchrpc.Form]int{batchrpc.FormKeyValue: 0}
		for index, exchange := range exchanges[streamIndex] {
			if form := <-exchange.forms; index >= len(expectedForms) {
				mediumCounts[form]++
			} else if form != expectedForms[index] {
				t.Errorf("response %d of stream %d has form %d, expected %d", index, streamIndex, form, expectedForms[index])
			}
		}
		// A message may have 1 MiB of large responses, or none while the connection has unsent ones.
		if !maps.Equal(mediumCounts, map[batchrpc.Form]int{batchrpc.FormKeyValue: 10, batchrpc.FormSeparate: 2}) &&
			!maps.Equal(mediumCounts, map[batchrpc.Form]int{batchrpc.FormKeyValue: 0, batchrpc.FormSeparate: 12}) {
			t.Errorf("stream %d has the counts %v by form, expected 10 or 0 of 12 values inline", streamIndex, mediumCounts)
		}
		inlineCount += mediumCounts[batchrpc.FormKeyValue]
	}
	if inlineCount == 0 {
		t.Error("no value of 100 KiB was sent inline, expected those of the first message")
	}
}

// callerExchange is a formExchange with credentials.
type callerExchange struct {
	formExchange
	caller *batchrpc.Caller
}

func (e callerExchange) GetRequest() batchrpc.Request {
	request := e.formExchange.GetRequest()
	request.Caller = e.caller
	return request
}

func TestBatchedReadOfKeyNeedsItsCallersPermission(t *testing.T) {
	t.Parallel()
	c, poller := cluster.Start(t, cluster.Options{ReplicaCount: 1}), reactortest.StartGroup(t).SelectPoller()
	client, ctx := c.NewClient(), newContext(t)
	for _, user := range []string{"root", "reader"} {
		testutil.RequireResult(client.UserAdd(ctx, user, "password"))(t)
		testutil.RequireResult(client.RoleAdd(ctx, user))(t)
		testutil.RequireResult(client.UserGrantRole(ctx, user, user))(t)
		testutil.RequireResult(client.Put(ctx, user, "value"))(t)
	}
	testutil.RequireResult(client.RoleGrantPermission(ctx, "reader", "reader", "", clientv3.PermissionType(clientv3.PermRead)))(t)
	testutil.RequireResult(client.AuthEnable(ctx))(t)
	root := &batchrpc.Caller{Token: testutil.RequireResult(client.Authenticate(ctx, "root", "password"))(t).Token}
	reader := &batchrpc.Caller{Token: testutil.RequireResult(client.Authenticate(ctx, "reader", "password"))(t).Token}
	conn := testutil.RequireResult(rpc.Dial(ctx, c.Replicas[0].ClientAddress, rpc.ClientOptions{Poller: poller}))(t)
	t.Cleanup(conn.Close)
	reads := []struct {
		caller       *batchrpc.Caller
		key          string
		expectedForm batchrpc.Form
	}{
		{root, "root", batchrpc.FormKeyValue}, {reader, "root", batchrpc.FormError}, {reader, "reader", batchrpc.FormKeyValue},
		{reader, "missing", batchrpc.FormError}, {root, "missing", batchrpc.FormMessage}, {&batchrpc.Caller{}, "reader", batchrpc.FormError},
	}
	var exchanges []callerExchange
	for _, read := range reads {
		body := testutil.RequireResult(proto.Marshal(&pb.RangeRequest{Key: []byte(read.key)}))(t)
		exchanges = append(exchanges, callerExchange{formExchange{body, make(chan batchrpc.Form, 1)}, read.caller})
	}
	var channel batchrpc.Channel
	poller.GetExecutor().Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		channel.Connect(flushQueue, replicaUpstream{conn})
		for _, exchange := range exchanges {
			channel.Send(flushQueue, exchange)
		}
	}))
	for index, read := range reads {
		if form := <-exchanges[index].forms; form != read.expectedForm {
			t.Errorf("read %d of key %q has form %d, expected %d", index, read.key, form, read.expectedForm)
		}
	}
}
