package lock

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// leasedKeys is a grpc.ClientConnInterface that serves wire.ListLeasedKeysMethod.
type leasedKeys struct {
	grpc.ClientConnInterface
	keyValues       []*mvccpb.KeyValue
	permittedPrefix string
}

func (k leasedKeys) Invoke(_ context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	keys := request.(*pb.RangeRequest)
	if !bytes.HasPrefix(keys.Key, []byte(k.permittedPrefix)) {
		return rpctypes.ErrGRPCPermissionDenied
	}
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
	guard, firstMarker, secondMarker := newKey("mix/x", "mix/x/2", 2), newKey("mix/x/2/waiting", "mix/x/2", 2), newKey("mix/x/3/waiting", "mix/x/3", 3)
	type keys = []*mvccpb.KeyValue
	for _, test := range []struct {
		name, prefix, permittedPrefix string
		keyValues                     keys
		// expected has each holder's lease and its waiter count, or the error.
		expected string
	}{
		{"waiters behind a try-lock", "mix/", "", keys{tryLock, first, firstMarker, second}, "1:2 "},
		{"waiter with an empty value", "mix/", "", keys{tryLock, newKey("mix/x/2", "", 2), firstMarker}, "1:1 "},
		{"paused waiter of a free lock", "mix/", "", keys{first, firstMarker, second}, "0:2 "},
		{"holder with its guard", "mix", "", keys{guard, first, second, secondMarker}, "2:1 "},
		{"waiter behind a remaining guard", "mix", "", keys{guard, second, secondMarker}, "0:1 "},
		{"etcd's Mutex beside a try-lock", "mix", "", keys{tryLock, newKey("mix/x/2", "", 2)}, "1:0 2:0 "},
		{"etcd's election beside a try-lock", "mix", "", keys{tryLock, first, second, secondMarker}, "1:0 2:1 "},
		{"data named like a marker", "mix", "", keys{first, newKey("mix/x/2/waiting", "data", 2)}, "2:0 2:0 "},
		{"prefix excludes the try-lock", "mix/x/", "", keys{tryLock, first, firstMarker}, "1:1 "},
		{"prefix excludes the holder", "mix/x/3", "", keys{first, second}, "2:1 "},
		{"permission excludes the try-lock", "mix/x/3", "mix/x/", keys{tryLock, first, firstMarker, second}, "0:2 "},
		{"permission excludes the holder", "mix/x/3", "mix/x/3", keys{first, second}, rpctypes.ErrGRPCPermissionDenied.Error()},
		{"permission ends in a hexadecimal digit", "mix/a", "mix/a", keys{newKey("mix/a/2", "", 2)}, "2:0 "},
	} {
		var actual string
		listing, err := ListLocks(t.Context(), leasedKeys{keyValues: test.keyValues, permittedPrefix: test.permittedPrefix}, test.prefix)
		if err != nil {
			actual = err.Error()
		}
		for _, state := range listing.States {
			actual += fmt.Sprintf("%d:%d ", state.Holder.GetLease(), len(state.Waiters))
		}
		if actual != test.expected {
			t.Errorf("%s: locks are %q, expected %q", test.name, actual, test.expected)
		}
	}
}
