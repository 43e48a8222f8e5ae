// Package lockcall records which calls of etcd's Lock and Election services use each key, so that apply can delete
// the key when the last of them has failed. A call that succeeds never leaves, and so keeps its key.
//
// Only a key that such a call has created has a record. No failed call deletes a key without one. A record outlives
// its key until SweepRecords reaches it, because each replica completes a large range delete at another time.
package lockcall

import (
	"cmp"
	"container/list"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/state/shrinkmap"
)

// The limits are part of the log format. Each key's first call is bounded by the key's own quota.
const (
	// MaxCallsPerKey limits the recorded calls that share one key.
	MaxCallsPerKey = 256
	// maxSharingCallCount limits the calls beyond one per key, in the whole cluster.
	maxSharingCallCount = 1 << 20
	// Above maxIdleProcessCount processes without a call, each registration evicts one, which can register again.
	maxIdleProcessCount = 1 << 16
)

// ProcessID identifies one run of a replica or proxy. It is derived from a Secret.
type ProcessID [16]byte

// Key is one incarnation of a contender's key.
type Key struct {
	Name string
	// Token is the create revision, which no other recorded key has.
	Token int64
}

// GrantCheck reports whether key had been granted at revision.
type GrantCheck func(key Key, revision int64) bool

type process struct {
	processID ProcessID
	memberID  uint64
	// registration is unique in the cluster's history.
	registration uint64
	// maxLeftNumber is the highest call number that has left.
	maxLeftNumber uint64
	// stopRevision is the store's revision at the process's stop, or 0 while it runs.
	stopRevision int64
	// calls holds each *call in the order of its arrival.
	calls list.List
	// idleElement is in Table.idleProcesses while a running process has no call.
	idleElement *list.Element
}

type callID struct {
	process *process
	number  uint64
}

// call never changes, because a Snapshot shares it.
type call struct {
	callID
	record  *keyRecord
	element *list.Element
}

type keyRecord struct {
	// Key never changes, because a Snapshot shares it.
	Key
	calls []*call
	// element is in Table.sweepOrder.
	element *list.Element
}

// Table is replicated state.
type Table struct {
	// processes holds the running ones.
	processes shrinkmap.Map[ProcessID, *process]
	calls     shrinkmap.Map[callID, *call]
	// idleProcesses holds each running *process without a call, in the order of eviction.
	idleProcesses list.List
	// stoppedProcesses and abandonedTokens are the backlog of TakeAbandonedKeys.
	stoppedProcesses []*process
	abandonedTokens  []int64
	records          shrinkmap.Map[int64, *keyRecord]
	// sweepOrder holds each *keyRecord.
	sweepOrder       list.List
	lastRegistration uint64
	// keyBytes is the total length of the keys of records.
	keyBytes int
	// hash is the sum of the hashes of all processes, calls and abandoned tokens.
	hash uint64
}

// NewTable returns an empty table.
func NewTable() *Table { return new(Table) }

// GetBytes estimates the memory of the table, with its part of an image that is saved or loaded.
func (t *Table) GetBytes() int64 {
	const processBytes, recordBytes, callBytes = 288, 176, 176
	return int64(processBytes*(t.processes.GetLength()+len(t.stoppedProcesses)) + recordBytes*t.records.GetLength() +
		callBytes*t.calls.GetLength() + 2*t.keyBytes)
}

func hashNumbers(numbers ...uint64) uint64 {
	data := make([]byte, 0, 48)
	for _, number := range numbers {
		data = binary.LittleEndian.AppendUint64(data, number)
	}
	return xxh3.Hash(data)
}

func (p *process) computeHash() uint64 {
	return hashNumbers(xxh3.Hash(p.processID[:]), p.memberID, p.registration, p.maxLeftNumber, uint64(p.stopRevision))
}

func (c *call) computeHash() uint64 {
	return hashNumbers(c.process.registration, c.number, uint64(c.record.Token))
}

// GetHash returns 0 for a table that was never used.
func (t *Table) GetHash() uint64 {
	return t.hash + t.lastRegistration + uint64(t.records.GetLength())<<32
}

// GetRecordCount returns the number of recorded keys, including deleted ones that SweepRecords has not reached.
func (t *Table) GetRecordCount() int { return t.records.GetLength() }

// HasProcess reports whether the process is registered and running.
func (t *Table) HasProcess(processID ProcessID) bool { return t.processes.Get(processID) != nil }

// ListProcesses returns the running processes of a member, the oldest first.
func (t *Table) ListProcesses(memberID uint64) []ProcessID {
	var processIDs []ProcessID
	for p := range t.processes.VisitValues {
		if p.memberID == memberID {
			processIDs = append(processIDs, p.processID)
		}
	}
	slices.SortFunc(processIDs, func(left, right ProcessID) int {
		return cmp.Compare(t.processes.Get(left).registration, t.processes.Get(right).registration)
	})
	return processIDs
}

// AdmitCall reports whether a call may be recorded, and returns the registration that the process's calls must name.
// It registers an unknown process. A delayed call of a stopped or evicted process names an earlier registration,
// so neither needs a tombstone.
func (t *Table) AdmitCall(processID ProcessID, memberID, registration, number uint64) (current uint64, isAdmitted bool) {
	p := t.processes.Get(processID)
	if p == nil {
		t.lastRegistration++
		t.addProcess(&process{processID: processID, memberID: memberID, registration: t.lastRegistration})
		if t.idleProcesses.Len() > maxIdleProcessCount {
			t.removeRunningProcess(t.idleProcesses.Front().Value.(*process))
		}
		return t.lastRegistration, false
	}
	return p.registration, registration == p.registration && number > p.maxLeftNumber && t.calls.Get(callID{p, number}) == nil
}

func (t *Table) addProcess(p *process) {
	t.hash += p.computeHash()
	if p.stopRevision != 0 {
		t.stoppedProcesses = append(t.stoppedProcesses, p)
		return
	}
	t.processes.Set(p.processID, p)
	p.idleElement = t.idleProcesses.PushBack(p)
}

func (t *Table) removeRunningProcess(p *process) {
	t.hash -= p.computeHash()
	t.processes.Delete(p.processID)
	t.markProcessBusy(p)
}

func (t *Table) markProcessBusy(p *process) {
	if p.idleElement != nil {
		t.idleProcesses.Remove(p.idleElement)
		p.idleElement = nil
	}
}

// AddCreator records an admitted call that has created key.
func (t *Table) AddCreator(processID ProcessID, number uint64, key Key) {
	t.addCall(t.processes.Get(processID), number, t.addRecord(key))
}

func (t *Table) addRecord(key Key) *keyRecord {
	record := &keyRecord{Key: key}
	record.element = t.sweepOrder.PushBack(record)
	t.records.Set(key.Token, record)
	t.keyBytes += len(key.Name)
	return record
}

// SweepRecords inspects the next maxCount records in rotation, and removes those whose key no longer exists.
// Two for each AddCreator keep the table at about twice the existing keys.
func (t *Table) SweepRecords(maxCount int, exists func(Key) bool) {
	for range min(maxCount, t.records.GetLength()) {
		record := t.sweepOrder.Front().Value.(*keyRecord)
		if exists(record.Key) {
			t.sweepOrder.MoveToBack(record.element)
		} else {
			t.RemoveRecord(record.Token)
		}
	}
}

// CanAddSharer reports whether the limits allow AddSharer.
func (t *Table) CanAddSharer(token int64) bool {
	record := t.records.Get(token)
	return record == nil || len(record.calls) < MaxCallsPerKey && t.calls.GetLength()-t.records.GetLength() < maxSharingCallCount
}

// AddSharer records an admitted call on an existing key, unless that has no record.
func (t *Table) AddSharer(processID ProcessID, number uint64, token int64) {
	if record := t.records.Get(token); record != nil {
		t.addCall(t.processes.Get(processID), number, record)
	}
}

func (t *Table) addCall(p *process, number uint64, record *keyRecord) {
	added := &call{callID: callID{p, number}, record: record}
	added.element = p.calls.PushBack(added)
	t.calls.Set(added.callID, added)
	record.calls = append(record.calls, added)
	t.markProcessBusy(p)
	t.hash += added.computeHash()
}

// removeFromProcess leaves removed in its key's record.
func (t *Table) removeFromProcess(removed *call) {
	p := removed.process
	t.hash -= removed.computeHash()
	p.calls.Remove(removed.element)
	t.calls.Delete(removed.callID)
	if p.calls.Len() == 0 && p.stopRevision == 0 {
		p.idleElement = t.idleProcesses.PushBack(p)
	}
}

// RemoveRecord ensures that no failed call deletes the key with token.
func (t *Table) RemoveRecord(token int64) {
	record := t.records.Get(token)
	if record == nil {
		return
	}
	t.records.Delete(token)
	t.keyBytes -= len(record.Name)
	t.sweepOrder.Remove(record.element)
	// The order of record.calls is not in the image, so it must not decide the order of eviction.
	slices.SortFunc(record.calls, func(left, right *call) int {
		return cmp.Compare(left.process.registration, right.process.registration)
	})
	for _, removed := range record.calls {
		t.removeFromProcess(removed)
	}
}

// LeaveCalls removes failed calls, and rejects those of their numbers that have not arrived yet.
func (t *Table) LeaveCalls(processID ProcessID, numbers []uint64) {
	p := t.processes.Get(processID)
	if p == nil {
		return
	}
	t.hash -= p.computeHash()
	for _, number := range numbers {
		p.maxLeftNumber = max(p.maxLeftNumber, number)
		if left := t.calls.Get(callID{p, number}); left != nil {
			t.leaveCall(left)
		}
	}
	t.hash += p.computeHash()
}

func (t *Table) leaveCall(left *call) {
	t.removeFromProcess(left)
	record := left.record
	record.calls = slices.DeleteFunc(record.calls, func(other *call) bool { return other == left })
	if len(record.calls) == 0 {
		t.addAbandonedToken(record.Token)
	}
}

func (t *Table) addAbandonedToken(token int64) {
	t.abandonedTokens = append(t.abandonedTokens, token)
	t.hash += hashNumbers(uint64(token))
}

// StopProcess makes all calls of a dead process leave, except from the keys that had been granted at revision,
// which is the current one. Their callers may hold those locks. TakeAbandonedKeys does the work.
func (t *Table) StopProcess(processID ProcessID, revision int64) {
	if p := t.processes.Get(processID); p != nil {
		t.removeRunningProcess(p)
		p.stopRevision = revision
		t.addProcess(p)
	}
}

// ResolveStoppedCalls must precede another call's write of a key, after which wasGranted could not tell its former
// state.
func (t *Table) ResolveStoppedCalls(token int64, wasGranted GrantCheck) {
	record := t.records.Get(token)
	if record == nil {
		return
	}
	mayHoldLock := func(c *call) bool {
		return c.process.stopRevision != 0 && wasGranted(record.Key, c.process.stopRevision)
	}
	if slices.ContainsFunc(record.calls, mayHoldLock) {
		t.RemoveRecord(token)
	}
}

// HasBacklog reports whether TakeAbandonedKeys has work.
func (t *Table) HasBacklog() bool { return len(t.stoppedProcesses)+len(t.abandonedTokens) > 0 }

// TakeAbandonedKeys removes and returns the records of keys that all calls have left, which may no longer exist.
// It inspects at most maxCount calls of stopped processes, and at most maxCount keys.
func (t *Table) TakeAbandonedKeys(maxCount int, wasGranted GrantCheck) []Key {
	for count := 0; count < maxCount && len(t.stoppedProcesses) > 0; count++ {
		t.dropStoppedCall(wasGranted)
	}
	var keys []Key
	tokenCount := min(maxCount, len(t.abandonedTokens))
	for _, token := range t.abandonedTokens[:tokenCount] {
		t.hash -= hashNumbers(uint64(token))
		if record := t.records.Get(token); record != nil && len(record.calls) == 0 {
			t.RemoveRecord(token)
			keys = append(keys, record.Key)
		}
	}
	t.abandonedTokens = t.abandonedTokens[tokenCount:]
	return keys
}

func (t *Table) dropStoppedCall(wasGranted GrantCheck) {
	p := t.stoppedProcesses[0]
	if p.calls.Len() == 0 {
		t.hash -= p.computeHash()
		t.stoppedProcesses[0] = nil
		t.stoppedProcesses = t.stoppedProcesses[1:]
		return
	}
	dropped := p.calls.Front().Value.(*call)
	if wasGranted(dropped.record.Key, p.stopRevision) {
		t.RemoveRecord(dropped.record.Token)
	} else {
		t.leaveCall(dropped)
	}
}
