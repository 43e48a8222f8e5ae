package coord

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"quorate/internal/kv"
)

const treeDegree = 16

type tree = btree.BTreeG[*Contender]

// Table indexes all contenders. After a large range delete it also holds deleted ones, until the store has visited
// their keys. Those differ between replicas, so its user must check each result against the store.
type Table struct {
	byName  *tree
	byLease *tree
	// moved holds the contenders that cannot be found from their name and lease by FormatKey.
	moved *tree
	// marked holds the contenders that have a BreakDeadline.
	marked *tree
	// acquired has one contender of FormCoordination for each name that has any.
	acquired map[string]*Contender
	// probe is the argument of searches, which would otherwise be allocated.
	probe Contender

	// Backlog holds the names whose grant is due.
	Backlog Backlog
	// RangeLossRevision is that of the last range delete whose contenders were too many to be visited.
	// It is a lower bound of the loss revision of every lease that has one.
	RangeLossRevision int64
	// OnRemove, if set, is called by Remove.
	OnRemove func(*Contender)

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

func isBeforeByName(left, right *Contender) bool {
	if order := bytes.Compare(left.GetName(), right.GetName()); order != 0 {
		return order < 0
	}
	return left.GetPosition().Compare(right.GetPosition()) < 0
}

func isBeforeByLease(left, right *Contender) bool {
	if left.Lease != right.Lease {
		return left.Lease < right.Lease
	}
	return left.GetPosition().Compare(right.GetPosition()) < 0
}

func isBeforeByLeaseAndName(left, right *Contender) bool {
	if left.Lease != right.Lease {
		return left.Lease < right.Lease
	}
	return isBeforeByName(left, right)
}

func isBeforeByDeadline(left, right *Contender) bool {
	order := cmp.Compare(left.BreakDeadline, right.BreakDeadline)
	return cmp.Or(order, left.GetPosition().Compare(right.GetPosition())) < 0
}

// NewTable returns an empty table.
func NewTable() *Table {
	t := new(Table)
	t.clearState()
	return t
}

func (t *Table) clearState() {
	t.byName = btree.NewG(treeDegree, isBeforeByName)
	t.byLease = btree.NewG(treeDegree, isBeforeByLease)
	t.moved = btree.NewG(treeDegree, isBeforeByLeaseAndName)
	t.marked = btree.NewG(treeDegree, isBeforeByDeadline)
	t.acquired = map[string]*Contender{}
	t.Backlog = Backlog{}
	t.RangeLossRevision = 0
	t.holderCount.Store(0)
	t.waiterCount.Store(0)
}

// IsEmpty reports whether the table has no contender.
func (t *Table) IsEmpty() bool { return t.byName.Len() == 0 }

// HasAcquired reports whether the table has a contender of FormCoordination.
func (t *Table) HasAcquired() bool { return len(t.acquired) > 0 }

// Insert adds contender, which must be absent.
func (t *Table) Insert(contender *Contender) {
	t.byName.ReplaceOrInsert(contender)
	t.insertByLease(contender)
	t.countState(contender.State, 1)
	if contender.BreakDeadline != 0 {
		t.marked.ReplaceOrInsert(contender)
	}
	if contender.Form == FormCoordination {
		t.linkAcquired(contender)
	}
}

// Remove deletes contender, which must be present.
func (t *Table) Remove(contender *Contender) {
	t.removeFromIndexes(contender)
	if t.OnRemove != nil {
		t.OnRemove(contender)
	}
}

func (t *Table) removeFromIndexes(contender *Contender) {
	t.byName.Delete(contender)
	t.removeByLease(contender)
	t.countState(contender.State, -1)
	if contender.BreakDeadline != 0 {
		t.marked.Delete(contender)
	}
	if contender.Form == FormCoordination {
		t.unlinkAcquired(contender)
	}
}

func (t *Table) insertByLease(contender *Contender) {
	t.byLease.ReplaceOrInsert(contender)
	if contender.isMoved() {
		t.moved.ReplaceOrInsert(contender)
	}
}

func (t *Table) removeByLease(contender *Contender) {
	t.byLease.Delete(contender)
	if t.moved.Len() > 0 {
		t.moved.Delete(contender)
	}
}

func (t *Table) linkAcquired(contender *Contender) {
	first := t.acquired[string(contender.GetName())]
	if first == nil {
		t.acquired[string(contender.GetName())] = contender
		return
	}
	contender.previous = first
	contender.next = first.next
	if first.next != nil {
		first.next.previous = contender
	}
	first.next = contender
}

func (t *Table) unlinkAcquired(contender *Contender) {
	if contender.next != nil {
		contender.next.previous = contender.previous
	}
	switch {
	case contender.previous != nil:
		contender.previous.next = contender.next
	case contender.next != nil:
		t.acquired[string(contender.GetName())] = contender.next
	default:
		delete(t.acquired, string(contender.GetName()))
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
	t.removeFromIndexes(contender)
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

// Find returns the contender of which record is a version, or nil.
func (t *Table) Find(record *kv.KeyValue) *Contender {
	t.setProbe(ParseName(record.Key), 0, Position{record.CreateRevision, record.Key})
	found, _ := t.byName.Get(&t.probe)
	return found
}

// FindFirst returns the oldest contender of name, or nil.
func (t *Table) FindFirst(name []byte) *Contender {
	t.setProbe(name, 0, Position{})
	if first := findNext(t.byName, &t.probe); first != nil && bytes.Equal(first.GetName(), name) {
		return first
	}
	return nil
}

// FindAcquired returns any contender of FormCoordination for name, or nil.
func (t *Table) FindAcquired(name []byte) *Contender { return t.acquired[string(name)] }

// FindFirstMarked returns the contender with the earliest BreakDeadline, or nil.
func (t *Table) FindFirstMarked() *Contender {
	first, _ := t.marked.Min()
	return first
}

// setProbe requires that position is zero, or that its key starts with name.
func (t *Table) setProbe(name []byte, leaseID int64, position Position) {
	t.probe.Key = position.Key
	if position.Key == nil {
		t.probe.Key = name
	}
	t.probe.nameLength = int32(len(name))
	t.probe.Lease = leaseID
	t.probe.Token = position.Token
}

// findNext returns the first contender of index after previous, or nil.
func findNext(index *tree, previous *Contender) (next *Contender) {
	index.AscendGreaterOrEqual(previous, func(candidate *Contender) bool {
		if candidate.Token != previous.Token || !bytes.Equal(candidate.Key, previous.Key) {
			next = candidate
		}
		return next == nil
	})
	return next
}

// visitFromProbe searches index anew for each contender, so that visit may use and modify the table.
func (t *Table) visitFromProbe(index *tree, visit func(*Contender) bool) {
	contender := findNext(index, &t.probe)
	for contender != nil && visit(contender) {
		contender = findNext(index, contender)
	}
}

// ScanQueue yields the contenders of name that follow after, in the order of their grants.
// The body of a loop over any scan may remove contenders.
func (t *Table) ScanQueue(name []byte, after Position) iter.Seq[*Contender] {
	return func(yield func(*Contender) bool) {
		t.setProbe(name, 0, after)
		t.visitFromProbe(t.byName, func(c *Contender) bool { return bytes.Equal(c.GetName(), name) && yield(c) })
	}
}

// VisitAll is an iterator over all queues. visit must not modify the table.
func (t *Table) VisitAll(visit func(*Contender) bool) { t.byName.Ascend(visit) }

// ScanNames yields the contenders of all names in a range in etcd's convention, whose end is not empty.
func (t *Table) ScanNames(start, end []byte) iter.Seq[*Contender] {
	return func(yield func(*Contender) bool) {
		t.setProbe(start, 0, Position{})
		t.visitFromProbe(t.byName, func(c *Contender) bool { return kv.IsKeyInRange(c.GetName(), start, end) && yield(c) })
	}
}

// ScanLease yields the contenders of leaseID that follow after, in the order of their tokens.
func (t *Table) ScanLease(leaseID int64, after Position) iter.Seq[*Contender] {
	return func(yield func(*Contender) bool) {
		t.setProbe(nil, leaseID, after)
		t.visitFromProbe(t.byLease, func(c *Contender) bool { return c.Lease == leaseID && yield(c) })
	}
}

// ScanMoved yields the contenders of leaseID for name that follow after, except for the key of FormatKey.
func (t *Table) ScanMoved(name []byte, leaseID int64, after Position) iter.Seq[*Contender] {
	return func(yield func(*Contender) bool) {
		t.setProbe(name, leaseID, after)
		t.visitFromProbe(t.moved, func(c *Contender) bool {
			return c.Lease == leaseID && bytes.Equal(c.GetName(), name) && yield(c)
		})
	}
}

// ListPrefixNames returns the names with contenders that are proper prefixes of bound, longest first. Only such a
// name can have some of its keys, NAME and those under NAME/, on each side of bound.
func (t *Table) ListPrefixNames(bound []byte) (names [][]byte) {
	for length := len(bound) - 1; length >= 0; {
		var last *Contender
		t.setProbe(bound[:length], 0, Position{Token: math.MaxInt64})
		t.byName.DescendLessOrEqual(&t.probe, func(c *Contender) bool {
			last = c
			return false
		})
		if last == nil {
			break
		}
		name := last.GetName()
		length = countCommonBytes(name, bound[:length])
		if length == len(name) {
			names = append(names, name)
			length--
		}
	}
	return names
}

func countCommonBytes(left, right []byte) (byteCount int) {
	for byteCount < min(len(left), len(right)) && left[byteCount] == right[byteCount] {
		byteCount++
	}
	return byteCount
}
