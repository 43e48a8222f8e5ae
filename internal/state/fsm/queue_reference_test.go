package fsm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
)

type referenceItem struct {
	name, id, value string
	priority        int32
	age             int
	modRevision     int64
	attemptCount    int32
	maxAttempts     int32
	deadLetterKey   string
	worker          *referenceWorker
}

func (i *referenceItem) isExhausted() bool { return i.worker == nil && i.attemptCount >= i.maxAttempts }

type referenceWorker struct {
	name         string
	token, lease int64
	state        kv.ContenderState
	// item is nil while the worker waits, and once its item is deleted.
	item        *referenceItem
	isPreempted bool
}

// queueReference follows the store's events without an index, and fails the test at one that the rules do not allow.
// The time of apply's own steps is free, so it also checks logs with a backlog or a sweep.
type queueReference struct {
	t       *testing.T
	items   map[string]*referenceItem
	workers map[string]*referenceWorker
	// deleteRevisions holds the last deletion of each key.
	deleteRevisions map[string]int64
	submittedCount  int
	// mayLag means that a sweep may not have returned an item yet, so a grant may pass that item.
	mayLag      bool
	eventCounts map[string]int

	// These describe the current command: the items that it may create, and the keys that it may put or delete.
	submitted    map[string]*referenceItem
	putKey       string
	mayDelete    func(key string) bool
	unusedWorker *referenceWorker
	// lastPut is the previous event, if it was a put of other data.
	lastPut kv.KeyValue
}

func (r *queueReference) requireTrue(condition bool, format string, arguments ...any) {
	r.t.Helper()
	if !condition {
		r.t.Fatalf(format, arguments...)
	}
}

// planSubmission returns the expected duplicate_indexes.
func (r *queueReference) planSubmission(request *coordinationpb.SubmitRequest) (duplicateIndexes []int32) {
	for index, item := range request.Items {
		key := fmt.Sprintf("%s/items/%s", request.Name, item.Id)
		wasPresent := request.SinceRevision != 0 && r.deleteRevisions[key] > request.SinceRevision
		if r.items[key] != nil || r.submitted[key] != nil || wasPresent {
			duplicateIndexes = append(duplicateIndexes, int32(index))
			continue
		}
		r.submittedCount++
		r.submitted[key] = &referenceItem{
			name: string(request.Name), id: string(item.Id), priority: item.Priority, age: r.submittedCount,
			maxAttempts:   request.MaxAttempts,
			deadLetterKey: cmp.Or(string(request.DeadLetterPrefix), string(request.Name)+"/dead/") + string(item.Id),
		}
	}
	return duplicateIndexes
}

// canComplete ignores the epoch and the fences.
func (r *queueReference) canComplete(request *coordinationpb.CompleteRequest) bool {
	worker := r.workers[string(request.Key)]
	return worker != nil && worker.token == request.Token && worker.lease == request.Lease && !worker.isPreempted &&
		worker.state == kv.ContenderGranted && worker.item.modRevision == request.ItemRevision
}

func (r *queueReference) findFirstItem(name string) (first *referenceItem) {
	for _, item := range r.items {
		if item.name == name && item.worker == nil && !item.isExhausted() &&
			(first == nil || cmp.Or(cmp.Compare(first.priority, item.priority), cmp.Compare(item.age, first.age)) < 0) {
			first = item
		}
	}
	return first
}

func (r *queueReference) findFirstWaiting(name string) (first *referenceWorker) {
	for _, worker := range r.workers {
		if worker.name == name && worker.state == kv.ContenderWaiting && (first == nil || worker.token < first.token) {
			first = worker
		}
	}
	return first
}

func (r *queueReference) applyEvent(event *kv.Event) bool {
	key := string(event.Key)
	switch {
	case event.IsDelete:
		r.applyDeletion(key, event.ModRevision)
	case event.ContenderState != 0:
		r.applyWorkerPut(key, &event.KeyValue)
	case r.submitted[key] != nil:
		r.items[key] = r.submitted[key]
		delete(r.submitted, key)
		r.setItemValue(r.items[key], &event.KeyValue)
	case r.items[key] != nil:
		r.requireTrue(key == r.putKey, "the item %q was overwritten without a put", key)
		item := r.items[key]
		r.setItemValue(item, &event.KeyValue)
		item.deadLetterKey = item.name + "/dead/" + item.id
		if item.worker != nil {
			item.worker.isPreempted = true
			r.eventCounts["overwritten claim"]++
		}
	default:
		r.lastPut = event.KeyValue
	}
	return true
}

func (r *queueReference) setItemValue(item *referenceItem, record *kv.KeyValue) {
	item.value = string(record.Value)
	item.modRevision = record.ModRevision
}

func (r *queueReference) applyDeletion(key string, revision int64) {
	r.deleteRevisions[key] = revision
	if worker := r.workers[key]; worker != nil {
		delete(r.workers, key)
		if worker.item != nil {
			worker.item.worker = nil
			if worker == r.unusedWorker {
				worker.item.attemptCount--
			}
			r.eventCounts["return"]++
		}
	}
	item := r.items[key]
	if item == nil {
		return
	}
	delete(r.items, key)
	if item.isExhausted() && r.lastPut.ModRevision == revision && string(r.lastPut.Key) == item.deadLetterKey {
		r.requireTrue(string(r.lastPut.Value) == item.value, "the dead letter of %q has another value", key)
		r.eventCounts["dead letter"]++
		return
	}
	r.requireTrue(r.mayDelete(key), "the item %q was lost at revision %d", key, revision)
	if item.worker != nil {
		item.worker.item = nil
		item.worker.isPreempted = true
	}
}

func (r *queueReference) applyWorkerPut(key string, record *kv.KeyValue) {
	worker := r.workers[key]
	if worker == nil {
		name := key[:strings.LastIndexByte(key, '/')]
		worker = &referenceWorker{name: name, token: record.CreateRevision, state: kv.ContenderWaiting}
		r.workers[key] = worker
	}
	worker.lease = record.Lease
	if worker.state == kv.ContenderWaiting && record.ContenderState != kv.ContenderWaiting {
		r.applyGrant(worker, decodeResponse[coordinationpb.Job](r.t, record.Value))
	}
	worker.state = record.ContenderState
}

func (r *queueReference) applyGrant(worker *referenceWorker, job *coordinationpb.Job) {
	item := r.items[worker.name+"/items/"+string(job.Item.Id)]
	r.requireTrue(item != nil, "the granted item %q does not exist", job.Item.Id)
	r.requireTrue(item.worker == nil, "the item %q has two workers", item.id)
	r.requireTrue(!item.isExhausted(), "the item %q exceeds %d attempts", item.id, item.maxAttempts)
	r.requireTrue(worker == r.findFirstWaiting(worker.name), "worker %d has passed an earlier one", worker.token)
	r.requireTrue(r.mayLag || item == r.findFirstItem(worker.name), "the item %q has passed another one", item.id)
	item.attemptCount++
	r.requireTrue(job.Attempt == item.attemptCount && job.ItemRevision == item.modRevision &&
		string(job.Item.Value) == item.value && job.Item.Priority == item.priority && string(job.Owner) == "owner",
		"the job of %q has attempt %d, revision %d and owner %q, expected attempt %d and revision %d",
		item.id, job.Attempt, job.ItemRevision, job.Owner, item.attemptCount, item.modRevision)
	item.worker = worker
	worker.item = item
	r.eventCounts["grant"]++
}

// describeIdleQueues checks that no step of apply is due, and returns the expected result of formatQueues.
func (r *queueReference) describeIdleQueues(names []string) string {
	var queues []*coordinationpb.QueueStatus
	for _, name := range slices.Sorted(slices.Values(names)) {
		r.requireTrue(r.findFirstItem(name) == nil || r.findFirstWaiting(name) == nil,
			"the queue %q has an item and a waiting worker", name)
		status := &coordinationpb.QueueStatus{Name: []byte(name)}
		for _, item := range r.items {
			r.requireTrue(!item.isExhausted(), "the item %q is not moved to its dead letter", item.id)
			if item.name == name && item.worker == nil {
				status.WaitingItems++
			} else if item.name == name {
				status.ClaimedItems++
			}
		}
		for _, worker := range r.workers {
			if worker.name == name && worker.state == kv.ContenderWaiting {
				status.WaitingWorkers++
			}
			r.requireTrue(!worker.isPreempted || worker.state == kv.ContenderBroken,
				"worker %d is not told that its item has changed", worker.token)
		}
		if status.WaitingItems+status.ClaimedItems+status.WaitingWorkers > 0 {
			queues = append(queues, status)
		}
	}
	return formatQueues(queues)
}
