package proxy

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// readValue returns "" for an absent key.
func (c coordinationCaller) readValue(key []byte) string {
	response := testutil.RequireResult(pb.NewKVClient(c.conn).Range(c.ctx, &pb.RangeRequest{Key: key}))(c.t)
	if len(response.Kvs) == 0 {
		return ""
	}
	return string(response.Kvs[0].Value)
}

func (c coordinationCaller) formatKey(suffix string) []byte { return []byte(string(c.name) + suffix) }

func (c coordinationCaller) checkCounter() {
	key := c.formatKey("-counter")
	testutil.RequireResult(c.Add(c.ctx, &cpb.AddRequest{Key: key, Delta: 5}))(c.t)
	response := testutil.RequireResult(c.Add(c.ctx, &cpb.AddRequest{Key: key, Delta: -7}))(c.t)
	if value := c.readValue(key); response.Value != -2 || value != "-2" || response.Header.GetRevision() == 0 {
		c.t.Errorf("Add returned %v, and the key has %q, expected -2", response, value)
	}
	_, err := c.Add(c.ctx, &cpb.AddRequest{Key: []byte("foreign"), Delta: 1})
	c.requireFailure(err, codes.PermissionDenied, 0)
}

func (c coordinationCaller) checkBarrier() {
	request := &cpb.ArriveRequest{Name: c.formatKey("-barrier"), Participant: []byte("first"), ParticipantCount: 2}
	if response := testutil.RequireResult(c.Arrive(c.ctx, request))(c.t); response.IsOpen || response.ArrivedCount != 1 {
		c.t.Errorf("the first arrival returned %v, expected a count of 1", response)
	}
	request.Participant = []byte("second")
	response := testutil.RequireResult(c.Arrive(c.ctx, request))(c.t)
	if value := c.readValue(c.formatKey("-barrier/open")); !response.IsOpen || value != "1" {
		c.t.Errorf("the last arrival returned %v, and NAME/open has %q, expected an open generation", response, value)
	}
	request.Generation = 2
	_, err := c.Arrive(c.ctx, request)
	c.requireFailure(err, codes.FailedPrecondition, cpb.Failure_REASON_GENERATION_AHEAD)
}

func TestQueuesBarriersAndCountersWorkOnEveryPath(t *testing.T) {
	t.Parallel()
	runOnEveryPath(t, nil, func(*cluster.Cluster) {}, func(c coordinationCaller) {
		c.checkCounter()
		c.checkBarrier()
	})
}
