package fsm

import (
	"bytes"
	"slices"

	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// This file prefetches the state of a series' Submit and Complete commands. It changes no result.
// See journal/queue-prefetch.md.

// queuePrefetch lists what the decoded commands will access. Its slices are scratch space.
type queuePrefetch struct {
	// name is the queue of the first command. Only its head and its index of items are prefetched.
	name           []byte
	submittedCount int
	claimingCount  int
	// keys holds the keys that will be created or deleted.
	keys [][]byte
	// readyKeys holds the keys that will enter or leave the ready items of name.
	readyKeys [][]byte
	// itemKeys backs the keys of submitted items.
	itemKeys []byte
	leaseIDs []int64
}

// prefetchQueueState overwrites the store's prefetched keys.
func (m *Machine) prefetchQueueState() {
	p := &m.primitives.prefetch
	for index := range m.decoded {
		if c := &m.decoded[index]; c.Kind == command.KindSubmit {
			p.addSubmit(c.Request)
		} else if c.Kind == command.KindComplete {
			p.addComplete(c.Request, m.queues)
		}
	}
	if len(p.keys) == 0 {
		return
	}
	m.prefetchLeaseIDs(p.leaseIDs)
	m.locks.PrefetchLeases(&m.burst, p.leaseIDs)
	for keys := range slices.Chunk(p.keys, mvcc.MaxPrefetchedWrites) {
		m.prefetchKeys(keys)
		m.store.PrefetchWritePaths(&m.burst, keys)
	}
	m.prefetchWaitingWorkers(p)
	m.prefetchReadyItems(p)
	// The lists must not keep the commands' entries in memory.
	clear(p.keys)
	clear(p.readyKeys)
	*p = queuePrefetch{keys: p.keys[:0], readyKeys: p.readyKeys[:0], itemKeys: p.itemKeys[:0], leaseIDs: p.leaseIDs[:0]}
}

// selectQueue reports whether name is p.name, which the first call sets.
func (p *queuePrefetch) selectQueue(name []byte) bool {
	if p.name == nil {
		p.name = name
	}
	return bytes.Equal(p.name, name)
}

// addSubmit adds the first item of message.
func (p *queuePrefetch) addSubmit(message []byte) {
	name, id := wire.PeekSubmit(message)
	if len(name) == 0 || len(name) > maxIdentifierBytes || len(id) > maxIdentifierBytes {
		return
	}
	offset := len(p.itemKeys)
	p.itemKeys = workqueue.AppendItemKey(p.itemKeys, name, id)
	p.keys = append(p.keys, p.itemKeys[offset:])
	if p.selectQueue(name) {
		p.submittedCount++
		p.readyKeys = append(p.readyKeys, p.itemKeys[offset:])
	}
}

// addComplete adds the worker of message and its item.
func (p *queuePrefetch) addComplete(message []byte, queues *workqueue.Table) {
	key, leaseID, token := wire.PeekComplete(message)
	name := coord.ParseName(key)
	claim := queues.FindWorker(name, workqueue.StateClaimed, token)
	if claim == nil {
		return
	}
	p.keys = append(p.keys, key, claim.GetItemKey())
	p.leaseIDs = append(p.leaseIDs, leaseID)
	if p.selectQueue(name) {
		p.claimingCount++
	}
}

// prefetchWaitingWorkers loads the workers that the submitted items will be granted to.
func (m *Machine) prefetchWaitingWorkers(p *queuePrefetch) {
	var buffer [MaxDecodedCommands]*workqueue.Entry
	workers := m.queues.PrefetchFirst(&m.burst, p.name, workqueue.StateWaiting, buffer[:p.submittedCount])
	if len(workers) == 0 {
		return
	}
	m.locks.PrefetchQueue(p.name, workers[0].Token, len(workers))
	keys := make([][]byte, 0, MaxDecodedCommands)
	for _, worker := range workers {
		keys = append(keys, worker.GetWorkerKey())
	}
	m.prefetchKeys(keys)
	leaseIDs := make([]int64, 0, MaxDecodedCommands)
	for index := range keys {
		leaseIDs = append(leaseIDs, m.store.GetPrefetchedLease(index))
	}
	m.prefetchLeaseIDs(leaseIDs)
}

// prefetchReadyItems loads the items that the completing workers will claim next.
func (m *Machine) prefetchReadyItems(p *queuePrefetch) {
	var buffer [MaxDecodedCommands]*workqueue.Entry
	submittedKeyCount := len(p.readyKeys)
	for _, item := range m.queues.PrefetchFirst(&m.burst, p.name, workqueue.StateReady, buffer[:p.claimingCount]) {
		p.readyKeys = append(p.readyKeys, item.GetItemKey())
	}
	m.prefetchKeys(p.readyKeys[submittedKeyCount:])
	m.queues.PrefetchReadyItems(p.name, p.readyKeys)
}

// prefetchKeys loads up to mvcc.MaxPrefetchedWrites keys, and makes them the store's prefetched keys.
func (m *Machine) prefetchKeys(keys [][]byte) {
	keyHashes := make([]mvcc.KeyHash, 0, mvcc.MaxPrefetchedWrites)
	for _, key := range keys {
		keyHashes = append(keyHashes, mvcc.HashKey(key))
	}
	m.store.PrefetchWriteSlots(&m.burst, keyHashes)
	m.store.PrefetchWriteEntries(&m.burst, keyHashes)
	m.store.PrefetchWriteRecords(&m.burst)
}

func (m *Machine) prefetchLeaseIDs(leaseIDs []int64) {
	for _, leaseID := range leaseIDs {
		m.leases.PrefetchIndex(&m.burst, leaseID)
	}
	m.burst.Prefetch()
	for _, leaseID := range leaseIDs {
		m.leases.PrefetchLease(&m.burst, leaseID)
	}
	m.burst.Prefetch()
}
