package proxy

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
	"quorate/test/cluster"
)

// replicaUpstream implements batchrpc.Upstream.
type replicaUpstream struct{ *rpc.ClientConn }

func (replicaUpstream) GetVersion() batchrpc.Version { return batchrpc.CurrentVersion }

func (replicaUpstream) GetProbedClusterID() uint64 { return 0 }

// formExchange reports the form of its response.
type formExchange struct {
	body  []byte
	forms chan batchrpc.Form
}

func (e formExchange) GetRequest() batchrpc.Request {
	return batchrpc.Request{Kind: batchrpc.KindRange, Caller: &batchrpc.Caller{}, Body: e.body}
}

func (e formExchange) HandleResponse(_ *rpc.FlushQueue, response *batchrpc.Response) {
	e.forms <- response.Form
}

// A proxy speculates only behind a slow network, so this test drives a proxy's channel itself.
func TestLeaderStatesQuorumOfEachSpeculativeResponse(t *testing.T) {
	t.Parallel()
	c, poller := cluster.Start(t, cluster.Options{ReplicaCount: 3}), reactortest.StartGroup(t).SelectPoller()
	testutil.RequireResult(c.NewClient().Put(newContext(t), "key", "value"))(t)
	conns := map[*cluster.Replica]*rpc.ClientConn{}
	for _, replica := range c.Replicas {
		conn := testutil.RequireResult(rpc.Dial(newContext(t), replica.ClientAddress, rpc.ClientOptions{Poller: poller}))(t)
		t.Cleanup(conn.Close)
		conns[replica] = conn
	}
	var channel batchrpc.Channel
	for expectedForm, request := range map[batchrpc.Form]*pb.RangeRequest{
		batchrpc.FormKeyValue: {Key: []byte("key")},
		batchrpc.FormMessage:  {Key: []byte("missing")},
		batchrpc.FormError:    {Key: []byte("key"), Revision: 1000},
	} {
		exchange := formExchange{testutil.RequireResult(proto.Marshal(request))(t), make(chan batchrpc.Form, 1)}
		cluster.WaitUntil(t, "a speculative response", func() error {
			leader, previousCount := c.WaitForLeader(), channel.GetStatistics().SpeculativeCount
			poller.GetExecutor().Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
				channel.Connect(flushQueue, replicaUpstream{conns[leader]})
				channel.SetVoters(conns[leader], []batchrpc.TermSource{conns[c.ListReplicasExcept(leader)[0]]})
				channel.Send(flushQueue, exchange)
			}))
			if <-exchange.forms != expectedForm || channel.GetStatistics().SpeculativeCount == previousCount {
				return errors.New("the response has another form, or no quorum")
			}
			return nil
		})
	}
}
