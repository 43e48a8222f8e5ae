package lock

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/lock/layout"
	"quorate/internal/wire"
)

// State describes one held lock.
type State struct {
	Name []byte
	// IsQueued is true for the Lock and Election layout, and false for a single key with a lease.
	IsQueued bool
	Holder   *mvccpb.KeyValue
	// Waiters are in the order in which they will acquire the lock.
	Waiters []*mvccpb.KeyValue
}

// Listing is a set of locks at one revision.
type Listing struct {
	// States are sorted by name.
	States []State
	// RemainingSeconds has the remaining TTL of each lease.
	RemainingSeconds map[int64]int64
}

// ListLocks returns the locks that have a key with prefix.
//
// A part of a lock's keys does not show its holder. So if prefix may end inside a contender's
// key, ListLocks reads all keys of that lock, unless the caller lacks the permission.
func ListLocks(ctx context.Context, conn grpc.ClientConnInterface, prefix string) (Listing, error) {
	var response etcdserverpb.RangeResponse
	readKeys := func(firstKey, lastPrefix string) error {
		request := &etcdserverpb.RangeRequest{Key: []byte(max(firstKey, "\x00")), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(lastPrefix))}
		return conn.Invoke(ctx, wire.ListLeasedKeysMethod, request, &response, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	}
	var err error
	name, isInsideLock := strings.CutSuffix(strings.TrimRight(prefix, "-0123456789abcdef"), "/")
	if isInsideLock {
		err = readKeys(name, name+"/")
	}
	if !isInsideLock || status.Code(err) == codes.PermissionDenied {
		err = readKeys(prefix, prefix)
	}
	if err != nil {
		return Listing{}, err
	}
	hasPrefix := func(keyValue *mvccpb.KeyValue) bool { return bytes.HasPrefix(keyValue.Key, []byte(prefix)) }
	listing := Listing{States: slices.DeleteFunc(groupKeys(response.Kvs), func(state State) bool {
		return !hasPrefix(state.Holder) && !slices.ContainsFunc(state.Waiters, hasPrefix)
	})}
	listing.RemainingSeconds, err = wire.DecodeRemainingTTLs(response.ProtoReflect().GetUnknown())
	return listing, err
}

// groupKeys returns the locks that keyValues form, sorted by name. Keys without a lease are ignored.
func groupKeys(keyValues []*mvccpb.KeyValue) []State {
	queues, singleKeys := map[string][]*mvccpb.KeyValue{}, map[string]*mvccpb.KeyValue{}
	for _, keyValue := range keyValues {
		if name := keyValue.Key[:max(bytes.LastIndexByte(keyValue.Key, '/'), 0)]; layout.Name(name).IsContender(keyValue) {
			queues[string(name)] = append(queues[string(name)], keyValue)
		} else if keyValue.Lease != 0 {
			singleKeys[string(keyValue.Key)] = keyValue
		}
	}
	var states []State
	for name, contenders := range queues {
		slices.SortFunc(contenders, layout.CompareContenders)
		first := contenders[0]
		state := State{Name: []byte(name), IsQueued: true, Holder: first, Waiters: contenders[1:]}
		switch key := singleKeys[name]; {
		case key == nil:
		case key.Lease == first.Lease:
			if layout.IsGuard(key) {
				delete(singleKeys, name)
			}
		// Package client writes a value, and waits for the key NAME. etcd's Mutex and the Lock service do neither.
		case len(first.Value) > 0:
			state = State{Name: key.Key, Holder: key, Waiters: contenders}
			delete(singleKeys, name)
		}
		states = append(states, state)
	}
	for _, key := range singleKeys {
		if !layout.IsGuard(key) {
			states = append(states, State{Name: key.Key, Holder: key})
		}
	}
	slices.SortFunc(states, func(left, right State) int {
		return cmp.Or(bytes.Compare(left.Name, right.Name), layout.CompareContenders(left.Holder, right.Holder))
	})
	return states
}
