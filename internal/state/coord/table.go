package coord

import (
	"bytes"
	"cmp"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/google/btree"

	"quorate/internal/kv"
)

const treeDegree = 16

// queue holds the contenders of one name, of which it has at least one.
type queue struct {
	list
	name string
	// acquired starts the links of the contenders of FormCoordination, or is nil.
	acquired *Contender
}

// Table indexes all contenders. After a large range delete it also holds deleted ones, until the store has visited
// their keys. Those differ between replicas, so its user must check each result against the store.
type Table struct {
	queues map[string]*queue
	// names holds the keys of queues, for ranges.
	names   *btree.BTreeG[string]
	byLease map[int64]*list
	// moved holds the contenders that cannot be found from their name and lease by FormatKey.
	moved *btree.BTreeG[*Contender]
	// marked holds the contenders that have a BreakDeadline.
	marked *btree.BTreeG[*Contender]
	// granted holds the contenders that apply grants, each at its grantedIndex, for a Snapshot.
	granted       []*Contender
	acquiredCount int

	// Backlog holds the names whose grant is due.
	Backlog Backlog
	// RangeLossRevision is that of the last range delete whose contenders were too many to be visited.
	// It is a lower bound of the loss revision of every lease that has one.
	RangeLossRevision int64

	holderCount atomic.Int64
	waiterCount atomic.Int64
	grantCount  atomic.Uint64
	waitTime    atomic.Int64
}

// Counts describes the contenders that apply grants.
type Counts struct {
	HolderCount int64
	WaiterCount int64
	// GrantCount and WaitTime are sums over the calls of Table.CountGrant.
	GrantCount uint64
	WaitTime   time.Duration
}

func isBeforeByLeaseAndName(left, right *Contender) bool {
	order := cmp.Or(cmp.Compare(left.Lease, right.Lease), bytes.Compare(left.GetName(), right.GetName()))
	return cmp.Or(order, CompareContenders(left, right)) < 0
}

func isBeforeByDeadline(left, right *Contender) bool {
	order := cmp.Compare(left.BreakDeadline, right.BreakDeadline)
	return cmp.Or(order, CompareContenders(left, right)) < 0
}

// NewTable returns an empty table.
func NewTable() *Table {
	t := new(Table)
	t.clearState()
	return t
}

func (t *Table) clearState() {
	t.queues = map[string]*queue{}
	t.names = btree.NewOrderedG[string](treeDegree)
	t.byLease = map[int64]*list{}
	t.moved = btree.NewG(treeDegree, isBeforeByLeaseAndName)
	t.marked = btree.NewG(treeDegree, isBeforeByDeadline)
	t.granted = nil
	t.acquiredCount = 0
	t.Backlog = Backlog{}
	t.RangeLossRevision = 0
	t.holderCount.Store(0)
	t.waiterCount.Store(0)
}

// IsEmpty reports whether the table has no contender.
func (t *Table) IsEmpty() bool { return len(t.queues) == 0 }

// HasAcquired reports whether the table has a contender of FormCoordination.
func (t *Table) HasAcquired() bool { return t.acquiredCount > 0 }

// Insert adds contender, which must be absent.
func (t *Table) Insert(contender *Contender) {
	t.insertByName(contender)
	t.insertByLease(contender)
	t.countState(contender.State, 1)
	if contender.BreakDeadline != 0 {
		t.marked.ReplaceOrInsert(contender)
	}
	if contender.Form != FormClientKey {
		contender.grantedIndex = len(t.granted)
		t.granted = append(t.granted, contender)
	}
}

// Remove deletes contender, which must be present.
func (t *Table) Remove(contender *Contender) {
	t.removeByName(contender)
	t.removeByLease(contender)
	t.countState(contender.State, -1)
	if contender.BreakDeadline != 0 {
		t.marked.Delete(contender)
	}
	if contender.Form != FormClientKey {
		lastIndex := len(t.granted) - 1
		last := t.granted[lastIndex]
		last.grantedIndex = contender.grantedIndex
		t.granted[last.grantedIndex] = last
		t.granted[lastIndex] = nil
		t.granted = t.granted[:lastIndex]
	}
}

func (t *Table) insertByName(contender *Contender) {
	owner := t.queues[string(contender.GetName())]
	if owner == nil {
		// The key is immutable.
		owner = &queue{name: unsafe.String(unsafe.SliceData(contender.Key), contender.nameLength)}
		t.queues[owner.name] = owner
		t.names.ReplaceOrInsert(owner.name)
	}
	owner.insertContender(contender)
	contender.queue = owner
	if contender.Form == FormCoordination {
		owner.linkAcquired(contender)
		t.acquiredCount++
	}
}

func (t *Table) removeByName(contender *Contender) {
	owner := contender.queue
	contender.queue = nil
	owner.removeContender(contender)
	if contender.Form == FormCoordination {
		owner.unlinkAcquired(contender)
		t.acquiredCount--
	}
	if owner.isEmpty() {
		delete(t.queues, owner.name)
		t.names.Delete(owner.name)
	}
}

func (t *Table) insertByLease(contender *Contender) {
	contenders := t.byLease[contender.Lease]
	if contenders == nil {
		contenders = new(list)
		t.byLease[contender.Lease] = contenders
	}
	contenders.insertContender(contender)
	if contender.isMoved() {
		t.moved.ReplaceOrInsert(contender)
	}
}

func (t *Table) removeByLease(contender *Contender) {
	contenders := t.byLease[contender.Lease]
	contenders.removeContender(contender)
	if contenders.isEmpty() {
		delete(t.byLease, contender.Lease)
	}
	if t.moved.Len() > 0 && contender.isMoved() {
		t.moved.Delete(contender)
	}
}

func (q *queue) linkAcquired(contender *Contender) {
	contender.next = q.acquired
	if q.acquired != nil {
		q.acquired.previous = contender
	}
	q.acquired = contender
}

func (q *queue) unlinkAcquired(contender *Contender) {
	if contender.next != nil {
		contender.next.previous = contender.previous
	}
	if contender.previous != nil {
		contender.previous.next = contender.next
	} else {
		q.acquired = contender.next
	}
	contender.previous = nil
	contender.next = nil
}

// SetLease records that contender was attached to leaseID.
func (t *Table) SetLease(contender *Contender, leaseID int64) {
	t.removeByLease(contender)
	contender.Lease = leaseID
	t.insertByLease(contender)
}

// SetState records that contender was granted or marked.
func (t *Table) SetState(contender *Contender, state kv.ContenderState) {
	t.countState(contender.State, -1)
	contender.State = state
	t.countState(state, 1)
}

// ReplaceOrigin replaces contender by a copy with origin, and returns that.
func (t *Table) ReplaceOrigin(contender *Contender, origin Origin) *Contender {
	t.Remove(contender)
	replacement := *contender
	replacement.Origin = origin
	t.Insert(&replacement)
	return &replacement
}

func (t *Table) countState(state kv.ContenderState, change int64) {
	switch state {
	case kv.ContenderWaiting:
		t.waiterCount.Add(change)
	case kv.ContenderGranted, kv.ContenderBroken:
		t.holderCount.Add(change)
	}
}

// CountGrant adds a grant after waitTime to the Counts.
func (t *Table) CountGrant(waitTime time.Duration) {
	t.grantCount.Add(1)
	t.waitTime.Add(int64(waitTime))
}

// GetCounts may be called on any goroutine.
func (t *Table) GetCounts() Counts {
	return Counts{t.holderCount.Load(), t.waiterCount.Load(), t.grantCount.Load(), time.Duration(t.waitTime.Load())}
}
