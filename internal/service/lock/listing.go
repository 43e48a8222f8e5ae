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

	"quorate/internal/kv"
	"quorate/internal/service/lock/layout"
	"quorate/internal/wire"
)

// State describes one lock.
type State struct {
	Name []byte
	// IsQueued is true for the Lock and Election layout, and false for a single key with a lease.
	IsQueued bool
	// Holder is nil if the first waiter has not taken the lock yet, or waits for a key that the caller may not read.
	Holder *mvccpb.KeyValue
	// Waiters are in the order in which they will acquire the lock.
	Waiters []*mvccpb.KeyValue
	// HasTwoHolders is true for both States of a name that a queued lock and a try-lock hold at once.
	HasTwoHolders bool

	Kind Kind
	// Holders starts with Holder. A semaphore, a shared lock or a work queue can have more.
	Holders []*mvccpb.KeyValue
	// Capacity is that of KindSemaphore, and WaitingItemCount that of KindJobs after Listing.AddQueueDepths.
	Capacity, WaitingItemCount int64
}

// IsBroken reports whether Break has marked the holder, which must release the lock.
func (s *State) IsBroken() bool { return layout.GetState(s.Holder) == kv.ContenderBroken }

// Listing is a set of locks at one revision.
type Listing struct {
	// States are sorted by name.
	States []State
	// RemainingSeconds has the remaining TTL of each lease.
	RemainingSeconds map[int64]int64
	descriptions     descriptions
}

// ListLocks returns the locks that have a key with prefix.
//
// A part of a lock's keys does not show its holder. So if prefix may end inside a contender's
// key, ListLocks reads all keys of that lock. Without that permission it fails if it finds such a contender.
func ListLocks(ctx context.Context, conn grpc.ClientConnInterface, prefix string) (Listing, error) {
	var response etcdserverpb.RangeResponse
	readKeys := func(firstKey, lastPrefix string) error {
		request := &etcdserverpb.RangeRequest{Key: []byte(max(firstKey, "\x00")), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(lastPrefix))}
		return conn.Invoke(ctx, wire.ListLeasedKeysMethod, request, &response, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	}
	var err, queueErr error
	name, isInsideLock := cutContenderSuffix(prefix)
	if isInsideLock {
		if err = readKeys(name, name+"/"); status.Code(err) == codes.PermissionDenied {
			err = readKeys(name+"/", name+"/")
		}
	}
	if !isInsideLock || status.Code(err) == codes.PermissionDenied {
		queueErr, err = err, readKeys(prefix, prefix)
	}
	if err != nil || (queueErr != nil && slices.ContainsFunc(response.Kvs, layout.Name(name).IsContender)) {
		return Listing{}, cmp.Or(err, queueErr)
	}
	listing := Listing{States: groupKeys(response.Kvs)}
	extensions := response.ProtoReflect().GetUnknown()
	if listing.descriptions, err = decodeDescriptions(extensions); err != nil {
		return Listing{}, err
	}
	for index := range listing.States {
		listing.descriptions.classifyState(&listing.States[index])
	}
	hasPrefix := func(keyValue *mvccpb.KeyValue) bool { return bytes.HasPrefix(keyValue.GetKey(), []byte(prefix)) }
	listing.States = slices.DeleteFunc(listing.States, func(state State) bool {
		return !slices.ContainsFunc(state.Holders, hasPrefix) && !slices.ContainsFunc(state.Waiters, hasPrefix)
	})
	listing.RemainingSeconds, err = wire.DecodeRemainingTTLs(extensions)
	return listing, err
}

// cutContenderSuffix returns the name of the lock in whose contender's key prefix may end.
func cutContenderSuffix(prefix string) (name string, isInsideLock bool) {
	return strings.CutSuffix(strings.TrimRight(prefix, "-0123456789abcdef"), "/")
}

// groupKeys returns the locks that keyValues form, sorted by name. Of the keys without a lease, only contenders count.
func groupKeys(keyValues []*mvccpb.KeyValue) []State {
	queues, singleKeys, isWaiting := map[layout.Name][]*mvccpb.KeyValue{}, map[layout.Name]*mvccpb.KeyValue{}, map[string]bool{}
	for _, keyValue := range keyValues {
		switch name := layout.ParseName(keyValue.Key); {
		case name.IsContender(keyValue):
			queues[name] = append(queues[name], keyValue)
		case layout.IsWaitMarker(keyValue):
			isWaiting[string(keyValue.Value)] = true
		case keyValue.Lease != 0 && !layout.IsGuard(keyValue) && !layout.IsCheckMarker(keyValue):
			singleKeys[layout.Name(keyValue.Key)] = keyValue
		}
	}
	var states []State
	for name, contenders := range queues {
		slices.SortFunc(contenders, layout.CompareContenders)
		first, tryLock := contenders[0], singleKeys[name]
		state := State{Name: []byte(name), IsQueued: true, Holder: first, Waiters: contenders[1:]}
		switch {
		case isWaiting[string(first.Key)] || layout.GetState(first) == kv.ContenderWaiting:
			state = State{Name: []byte(name), IsQueued: tryLock == nil, Holder: tryLock, Waiters: contenders}
		case tryLock == nil:
		case tryLock.Lease == first.Lease && bytes.Equal(tryLock.Value, first.Key):
			// This is the guard of a holder that has moved to another lease.
		default:
			state.HasTwoHolders = true
			states = append(states, State{Name: []byte(name), Holder: tryLock, HasTwoHolders: true})
		}
		delete(singleKeys, name)
		states = append(states, state)
	}
	for _, key := range singleKeys {
		states = append(states, State{Name: key.Key, Holder: key})
	}
	slices.SortStableFunc(states, func(left, right State) int {
		return cmp.Or(bytes.Compare(left.Name, right.Name), cmp.Compare(left.Holder.GetCreateRevision(), right.Holder.GetCreateRevision()))
	})
	return states
}
