package fsm

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

const defaultDeadLetterInfix = "/dead/"

// checkDeadLetterPrefix keeps a dead letter from replacing an item of its own queue.
func checkDeadLetterPrefix(request *wire.SubmitRequest) error {
	prefix := request.DeadLetterPrefix
	if len(prefix) == 0 {
		return nil
	}
	itemPrefix := workqueue.AppendItemKey(nil, request.Name, nil)
	if bytes.HasPrefix(prefix, itemPrefix) || bytes.HasPrefix(itemPrefix, prefix) {
		return status.Errorf(codes.InvalidArgument, "quorate: dead_letter_prefix %.256q overlaps the items in %.256q",
			prefix, itemPrefix)
	}
	return checkFieldLength("dead_letter_prefix", prefix, maxIdentifierBytes)
}

// checkNotItemPrefix refuses a dead-letter prefix that is that of a queue's items. Only the proposer calls it.
func checkNotItemPrefix(prefix []byte) error {
	if name, id := workqueue.ParseItemKey(prefix); name != nil && len(id) == 0 {
		return status.Errorf(codes.InvalidArgument, "quorate: dead_letter_prefix %.256q holds the items of the queue "+
			"%.256q, but a dead letter is data that no worker claims; use another prefix", prefix, name)
	}
	return nil
}

// checkDeadLetterQuota refuses new items of name while its default dead-letter prefix is full, because that takes the
// dead letters which fit nowhere else.
func (m *Machine) checkDeadLetterQuota(name []byte) error {
	if m.quotas.IsEmpty() || m.GetVersion() < VersionTenures {
		return nil
	}
	return m.quotas.CheckRoom(slices.Concat(name, []byte(defaultDeadLetterInfix)))
}

// moveToDeadLetter replaces the item of entry by its dead letter in one revision.
func (m *Machine) moveToDeadLetter(name []byte, entry *workqueue.Entry) Cost {
	m.queues.Remove(name, entry)
	record, isPresent := m.readItem(entry)
	if !isPresent {
		return 0
	}
	put := wire.PutRequest{Key: m.selectDeadLetterKey(entry.Policy, &record), Value: record.Value}
	e := &m.executor
	e.transaction = m.store.Begin()
	e.executePut(&put)
	m.deleteKey(e.transaction, entry.GetItemKey())
	m.commitWrite(e.transaction)
	m.countQueueEvent(&m.queueCounters.deadLetterCount)
	return operationCost + getPutCost(&put)
}

// selectDeadLetterKey loses no item: it uses the default prefix, whatever its quota, if the submitter has lost the
// permission for its own prefix or that is full.
func (m *Machine) selectDeadLetterKey(policy *workqueue.Policy, item *kv.KeyValue) []byte {
	name, id := workqueue.ParseItemKey(item.Key)
	if prefix := policy.DeadLetterPrefix; prefix != "" {
		key := m.findUnusedDeadLetterKey(append([]byte(prefix), id...), item)
		user, err := m.GetAuthState().ResolveUser(auth.Identity{Name: policy.User})
		if err == nil && user.CanWrite(key, nil) && m.hasRoomForDeadLetter(key, item) {
			return key
		}
	}
	return m.findUnusedDeadLetterKey(slices.Concat(name, []byte(defaultDeadLetterInfix), id), item)
}

// findUnusedDeadLetterKey appends a dot and a number to key if that exists. The number is the create revision of item,
// or the next unused one.
func (m *Machine) findUnusedDeadLetterKey(key []byte, item *kv.KeyValue) []byte {
	keyLength := len(key)
	for number := item.CreateRevision; m.GetVersion() >= VersionTenures; number++ {
		if m.store.GetUncommitted(key).Version == 0 {
			break
		}
		key = fmt.Append(key[:keyLength], ".", number)
	}
	return key
}

// hasRoomForDeadLetter reports whether the move of item to key, which is absent, keeps all prefixes within their quotas.
func (m *Machine) hasRoomForDeadLetter(key []byte, item *kv.KeyValue) bool {
	if m.quotas.IsEmpty() || m.GetVersion() < VersionTenures {
		return true
	}
	m.quotas.BeginCommand()
	// A quota that covers both keys counts the value already.
	deadLetterBytes := mvcc.GetLiveBytes(&kv.KeyValue{Key: key, Value: item.Value})
	m.quotas.ReserveGrowth(item.Key, -deadLetterBytes)
	return !m.quotas.ReserveGrowth(key, deadLetterBytes)
}
