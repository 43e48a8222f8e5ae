package lock

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
)

// leasedKeys is a grpc.ClientConnInterface that serves wire.ListLeasedKeysMethod.
type leasedKeys struct {
	grpc.ClientConnInterface
	keyValues []*mvccpb.KeyValue
}

func (k leasedKeys) Invoke(_ context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	keys := request.(*pb.RangeRequest)
	reply.(*pb.RangeResponse).Kvs = slices.DeleteFunc(slices.Clone(k.keyValues), func(keyValue *mvccpb.KeyValue) bool {
		return bytes.Compare(keyValue.Key, keys.Key) < 0 || bytes.Compare(keyValue.Key, keys.RangeEnd) >= 0
	})
	return nil
}

func TestListLocksNamesNoWaiterAsHolder(t *testing.T) {
	newKey := func(key, value string, leaseID int64) *mvccpb.KeyValue {
		return &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value), Lease: leaseID, CreateRevision: leaseID}
	}
	tryLock, first, second := newKey("mix/x", "host", 1), newKey("mix/x/2", "owner", 2), newKey("mix/x/3", "owner", 3)
	for _, test := range []struct {
		name, prefix string
		keyValues    []*mvccpb.KeyValue
		// expected has each holder's lease and its waiter count.
		expected string
	}{
		{"waiters behind a try-lock", "mix/", []*mvccpb.KeyValue{tryLock, first, second}, "1:2 "},
		{"prefix excludes the try-lock", "mix/x/", []*mvccpb.KeyValue{tryLock, first}, "1:1 "},
		{"prefix excludes the holder", "mix/x/3", []*mvccpb.KeyValue{first, second}, "2:1 "},
		{"holder with its guard", "mix", []*mvccpb.KeyValue{newKey("mix/x", "mix/x/2", 2), first, second}, "2:1 "},
		{"waiter behind a remaining guard", "mix", []*mvccpb.KeyValue{newKey("mix/x", "mix/x/2", 2), second}, "2:1 "},
		{"etcd's Mutex beside a try-lock", "mix", []*mvccpb.KeyValue{tryLock, newKey("mix/x/2", "", 2)}, "1:0 2:0 "},
	} {
		var actual string
		for _, state := range testutil.RequireResult(ListLocks(t.Context(), leasedKeys{keyValues: test.keyValues}, test.prefix))(t).States {
			actual += fmt.Sprintf("%d:%d ", state.Holder.Lease, len(state.Waiters))
		}
		if actual != test.expected {
			t.Errorf("%s: locks are %q, expected %q", test.name, actual, test.expected)
		}
	}
}
