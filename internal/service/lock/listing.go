package lock

import (
	"bytes"
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/internal/service/lock/layout"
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

// GroupKeys returns the locks that keyValues form, sorted by name. Guards and keys without a lease are ignored.
func GroupKeys(keyValues []*mvccpb.KeyValue) []State {
	var states []State
	queues := map[string][]*mvccpb.KeyValue{}
	for _, keyValue := range keyValues {
		if keyValue.Lease == 0 || layout.IsGuard(keyValue) {
			continue
		}
		if name := keyValue.Key[:max(bytes.LastIndexByte(keyValue.Key, '/'), 0)]; layout.Name(name).IsContender(keyValue) {
			queues[string(name)] = append(queues[string(name)], keyValue)
		} else {
			states = append(states, State{Name: keyValue.Key, Holder: keyValue})
		}
	}
	for name, contenders := range queues {
		slices.SortFunc(contenders, layout.CompareContenders)
		states = append(states, State{Name: []byte(name), IsQueued: true, Holder: contenders[0], Waiters: contenders[1:]})
	}
	slices.SortFunc(states, func(left, right State) int {
		return cmp.Or(bytes.Compare(left.Name, right.Name), layout.CompareContenders(left.Holder, right.Holder))
	})
	return states
}
