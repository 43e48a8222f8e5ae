package fsm

import (
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

const (
	maxItemValueBytes  = 1 << 20
	defaultMaxAttempts = 10
)

var errQueueName = status.Error(codes.InvalidArgument,
	`quorate: the name of a queue must not contain "/items/" or end with "/items"`)

func checkQueueName(name []byte) error {
	if !workqueue.IsValidName(name) {
		return errQueueName
	}
	return checkIdentifier("name", name)
}

func decodeSubmit(request *wire.SubmitRequest, message []byte) error {
	if err := request.Decode(message); err != nil {
		return err
	}
	err := cmp.Or(checkQueueName(request.Name), checkDeadLetterPrefix(request))
	switch {
	case err != nil:
	case request.ItemCount == 0 || request.ItemCount > wire.MaxSubmittedItems:
		err = status.Errorf(codes.InvalidArgument, "quorate: the request has %d items, expected 1 to %d",
			request.ItemCount, wire.MaxSubmittedItems)
	case request.MaxAttempts < 0 || request.SinceRevision < 0:
		err = status.Errorf(codes.InvalidArgument,
			"quorate: max_attempts is %d and since_revision is %d, expected no negative number",
			request.MaxAttempts, request.SinceRevision)
	case slices.ContainsFunc(request.Fences, func(fence wire.Compare) bool { return len(fence.Key) == 0 }):
		err = rpctypes.ErrGRPCEmptyKey
	}
	for index := 0; index < len(request.Items) && err == nil; index++ {
		item := &request.Items[index]
		err = cmp.Or(checkIdentifier("item ID", item.ID), checkFieldLength("item value", item.Value, maxItemValueBytes))
	}
	return err
}

// getSubmitCost includes a grant of each item.
func getSubmitCost(request *wire.SubmitRequest, messageBytes int) Cost {
	return Cost(len(request.Items))*(2*operationCost+contenderCost) + Cost(len(request.Fences))*keyCompareCost +
		Cost(2*messageBytes/copiedBytesPerCost)
}

// checkQueueDefinition refuses a name that is in use as a lock.
func (m *Machine) checkQueueDefinition(name []byte) error {
	if m.queues.HasQueue(name) {
		return nil
	}
	if first := m.findFirstContender(name); first != nil && first.Form != coord.FormWorker {
		return newMismatchError("the name %.256q is in use as a lock or semaphore, expected a work queue", name)
	}
	for _, entry := range m.locks.NameSets.ListByName(name) {
		if m.isStoredSet(entry.Set) {
			return newMismatchError("the name %.256q is in a name set of AcquireAny, expected a work queue", name)
		}
	}
	return nil
}

// checkNotQueue refuses a name that is in use as a work queue.
func (m *Machine) checkNotQueue(name []byte) error {
	if m.queues.HasQueue(name) {
		return newMismatchError("the name %.256q is in use as a work queue", name)
	}
	return nil
}

func (m *Machine) isSubmitPermitted(request *wire.SubmitRequest) bool {
	access := m.executor.access
	if !coord.CanUseQueue(access, request.Name) {
		return false
	}
	for index := range request.Fences {
		if !access.CanRead(request.Fences[index].Key, nil) {
			return false
		}
	}
	for index := 0; index < len(request.Items) && len(request.DeadLetterPrefix) > 0; index++ {
		key := append(append(m.primitives.deadLetterKey[:0], request.DeadLetterPrefix...), request.Items[index].ID...)
		m.primitives.deadLetterKey = key
		if !access.CanWrite(key, nil) {
			return false
		}
	}
	return true
}

func (m *Machine) applySubmit(c *command.Decoded) error {
	e := &m.executor
	request := &m.primitives.submit
	// The request must not keep its entry in memory.
	defer func() {
		clear(request.Items)
		clear(m.primitives.itemPuts)
		*request = wire.SubmitRequest{Items: request.Items}
	}()
	if err := decodeSubmit(request, c.Request); err != nil {
		return err
	}
	if !m.isSubmitPermitted(request) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	if request.SinceRevision > m.store.GetRevision() {
		return rpctypes.ErrGRPCFutureRev
	}
	if err := m.checkQueueDefinition(request.Name); err != nil {
		return err
	}
	e.transaction = m.store.Begin()
	e.plan.isOpen = true
	err := e.closePlan(m.planSubmission(request))
	e.endPlanning()
	isNewItem := func(put wire.PutRequest) bool { return put.Key != nil }
	if err == nil && slices.ContainsFunc(m.primitives.itemPuts, isNewItem) {
		err = m.checkDeadLetterQuota(request.Name)
	}
	if err != nil {
		return err
	}
	m.executeSubmission(request, m.internPolicy(c, request))
	e.appendHeader(e.transaction.Commit())
	m.touchName(request.Name)
	return nil
}

// planSubmission checks the fences, and sets primitives.itemPuts, in which an item that the queue has had gets no key.
func (m *Machine) planSubmission(request *wire.SubmitRequest) error {
	for index := range request.Fences {
		if fence := &request.Fences[index]; !m.executor.evaluateCompare(m.executor.transaction, fence) {
			return cmp.Or(m.executor.err, errFenceFailed)
		}
	}
	buffers := &m.primitives
	buffers.itemKeys = buffers.itemKeys[:0]
	buffers.itemPuts = append(buffers.itemPuts[:0], make([]wire.PutRequest, len(request.Items))...)
	for index, item := range request.Items {
		offset := len(buffers.itemKeys)
		buffers.itemKeys = workqueue.AppendItemKey(buffers.itemKeys, request.Name, item.ID)
		key := buffers.itemKeys[offset:]
		isDuplicate, err := m.isDuplicateItem(key, request.SinceRevision)
		if err == nil && !isDuplicate {
			buffers.itemPuts[index] = wire.PutRequest{Key: key, Value: item.Value, CreatorID: m.getItemCreatorID()}
			err = m.executor.preparePut(&buffers.itemPuts[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isDuplicateItem reports whether key is an item, or has been one at sinceRevision or later, unless that is 0.
func (m *Machine) isDuplicateItem(key []byte, sinceRevision int64) (bool, error) {
	transaction := m.executor.transaction
	if record, isFound := transaction.Get(key); isFound {
		if _, entry := m.queues.FindItem(key); entry != nil && entry.Revision == record.CreateRevision {
			return true, nil
		}
		failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_KEY_EXISTS}
		return false, failure.NewError(
			"quorate: the key %.256q exists, but Submit has not created it; delete it first", key)
	}
	if sinceRevision == 0 {
		return false, nil
	}
	isDuplicate, err := transaction.HasDeletedVersion(key, sinceRevision, m.mayHaveBeenItem)
	return isDuplicate, convertStoreError(err)
}

// getItemCreatorID returns the mark of an item's key, which later puts of that key keep above 0.
func (m *Machine) getItemCreatorID() kv.CreatorID {
	if m.GetVersion() < VersionTenures {
		return 0
	}
	return kv.RecordedCreatorID
}

// mayHaveBeenItem tells a deleted item from deleted data, unless its key is older than the marks of getItemCreatorID.
func (m *Machine) mayHaveBeenItem(deleted *kv.KeyValue) bool {
	return deleted.CreatorID != 0 || m.GetVersion() < VersionTenures || deleted.CreateRevision <= m.version6Revision.Load()
}

// internPolicy returns the policy of request, and shares its memory with the previous submission if it can.
func (m *Machine) internPolicy(c *command.Decoded, request *wire.SubmitRequest) *workqueue.Policy {
	maxAttempts := cmp.Or(request.MaxAttempts, defaultMaxAttempts)
	policy := m.primitives.lastPolicy
	if policy == nil || policy.User != string(c.Name) || policy.MaxAttempts != maxAttempts ||
		policy.DeadLetterPrefix != string(request.DeadLetterPrefix) {
		policy = &workqueue.Policy{
			User: string(c.Name), DeadLetterPrefix: string(request.DeadLetterPrefix), MaxAttempts: maxAttempts,
		}
		m.primitives.lastPolicy = policy
	}
	return policy
}

// executeSubmission writes the planned items, and adds the indexes of the others to the response.
func (m *Machine) executeSubmission(request *wire.SubmitRequest, policy *workqueue.Policy) {
	e := &m.executor
	revision := m.store.GetRevision() + 1
	for index := range request.Items {
		put := &m.primitives.itemPuts[index]
		name, previous := m.queues.FindItem(put.Key)
		if put.Key == nil || (previous != nil && previous.Revision == revision) {
			if e.isResponding {
				// Index 0 needs a field too. Each index has one byte.
				e.response = append(e.response, wire.SubmitDuplicatesField<<3|wire.VarintType, byte(index))
			}
			continue
		}
		if previous != nil {
			// The sweep has not reached it yet.
			m.dropItem(name, previous)
		}
		e.executePut(put)
		position := workqueue.Position{
			Revision: revision, Priority: request.Items[index].Priority, Index: uint8(index),
			State: workqueue.StateReady,
		}
		entry := &workqueue.Entry{Position: position, ItemKey: string(put.Key), Policy: policy}
		entry.SetItemSize(len(put.Key) + len(put.Value))
		if len(request.Items) == 1 && len(m.touchedNames) == 0 && m.queues.HasIdleWorker(request.Name) {
			m.primitives.submittedItem = entry
		} else {
			m.queues.Insert(request.Name, entry)
		}
		m.totalCost += queueEntryCost
	}
}
